package main

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/term"
)

const progressLineInterval = 250 * time.Millisecond

// progressLine shows a text and the elapsed time in the last line of standard error, if that is a terminal.
type progressLine struct {
	isShown  bool
	text     atomic.Value
	stopped  chan struct{}
	stopOnce sync.Once
	drawing  sync.WaitGroup
}

func startProgressLine(text string) *progressLine {
	p := &progressLine{isShown: term.IsTerminal(int(os.Stderr.Fd())), stopped: make(chan struct{})}
	p.setText(text)
	if p.isShown {
		p.drawing.Go(p.drawUntilStopped)
	}
	return p
}

func (p *progressLine) setText(text string) { p.text.Store(text) }

func (p *progressLine) drawUntilStopped() {
	for startedAt, width := time.Now(), 0; ; {
		select {
		case <-p.stopped:
			fmt.Fprintf(os.Stderr, "%*s\r", width, "")
			return
		case <-time.After(progressLineInterval):
			line := fmt.Sprintf("%s (%s)", p.text.Load(), time.Since(startedAt).Round(time.Second))
			width = max(width, len(line))
			// A line that wraps could not be overwritten.
			columnCount, _, err := term.GetSize(int(os.Stderr.Fd()))
			if err == nil && columnCount > 1 {
				width = min(width, columnCount-1)
			}
			fmt.Fprintf(os.Stderr, "%-*.*s\r", width, width, line)
		}
	}
}

// stop clears the line. It is idempotent.
func (p *progressLine) stop() {
	p.stopOnce.Do(func() { close(p.stopped) })
	p.drawing.Wait()
}

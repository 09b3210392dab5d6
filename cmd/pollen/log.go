package main

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxQueuedLogLines = 1024
	logFlushTimeout   = time.Second
)

// logQueue is a writer that never waits for the reader of the log. It drops what does not fit.
type logQueue struct {
	// lines ends with a nil entry.
	lines        chan []byte
	droppedCount atomic.Int64
}

// Write implements io.Writer.
func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// openLog returns the logger of a daemon, and a function that flushes it. The daemon keeps running
// if the reader of standard error stalls or exits, and after SIGHUP.
func (f daemonFlags) openLog() (logger *slog.Logger, flush func()) {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	logger, flush = f.newQueuedLogger(os.Stderr)
	slog.SetDefault(logger)
	return logger, flush
}

func (f daemonFlags) newQueuedLogger(output io.Writer) (logger *slog.Logger, flush func()) {
	queue, flushed := &logQueue{lines: make(chan []byte, maxQueuedLogLines)}, make(chan struct{})
	go func() {
		defer close(flushed)
		for line := <-queue.lines; line != nil; line = <-queue.lines {
			_, _ = output.Write(line) // There is nowhere to report an error.
			if droppedCount := queue.droppedCount.Swap(0); droppedCount > 0 {
				f.newLogger(output).Warn("log lines dropped, because their reader was too slow", "count", droppedCount)
			}
		}
	}()
	return f.newLogger(queue), func() {
		go func() { queue.lines <- nil }()
		select {
		case <-flushed:
		case <-time.After(logFlushTimeout):
		}
	}
}

func (f daemonFlags) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

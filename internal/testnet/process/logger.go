package process

import (
	"io"
	"log/slog"
	"time"
)

// The limits on what one start of a child adds to the log. Crash reports are exempt.
const (
	maxWarningLogBytes = 8 << 10
	maxVerboseLogBytes = 4 << 20
)

// newLogger returns a logger whose times are those of the history.
func newLogger(output io.Writer, level slog.Level, clock networkClock) *slog.Logger {
	writer := &limitedWriter{output: output, remainingBytes: maxWarningLogBytes}
	if level < slog.LevelWarn {
		writer.remainingBytes = maxVerboseLogBytes
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(clock.now().Round(time.Millisecond))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(writer, &slog.HandlerOptions{Level: level, ReplaceAttr: replaceTime}))
}

// limitedWriter discards whole writes after remainingBytes. The log handler serializes its calls.
type limitedWriter struct {
	output         io.Writer
	remainingBytes int
}

func (w *limitedWriter) Write(line []byte) (int, error) {
	if w.remainingBytes <= 0 {
		return len(line), nil
	}
	w.remainingBytes -= len(line)
	return w.output.Write(line)
}

package virtual

import (
	"fmt"
	"log/slog"
)

// makeLogger returns a logger that labels each record with the virtual time and hostName.
func (n *Network) makeLogger(hostName string) *slog.Logger {
	if n.logOutput == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(groups []string, attribute slog.Attr) slog.Attr {
		if len(groups) == 0 && attribute.Key == slog.TimeKey {
			return slog.String(slog.TimeKey, fmt.Sprintf("%.3f", n.now.Seconds()))
		}
		return attribute
	}
	options := &slog.HandlerOptions{Level: n.logLevel, ReplaceAttr: replaceTime}
	return slog.New(slog.NewTextHandler(n.logOutput, options)).With("host", hostName)
}

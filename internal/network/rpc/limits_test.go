package rpc

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/format/message"
)

func TestHandlerWithoutAStatedLimitIsRefused(t *testing.T) {
	mux, handledCount := new(Mux), 0
	assert.PanicsWithValue(t, `message "pong" has a handler but no limit: add it to handlerLimits in package rpc`, func() {
		Handle(mux, func(*Request, *message.Pong) { handledCount++ })
	})
	mux.Dispatch(&Request{Message: &message.Pong{}})
	assert.Zero(t, handledCount)
	Handle(mux, func(*Request, *message.Read) { handledCount++ })
	mux.Dispatch(&Request{Message: &message.Read{}})
	assert.Equal(t, 1, handledCount)
}

func TestEachMessageHasOneLimit(t *testing.T) {
	isListed := map[string]bool{}
	for _, names := range handlerLimits {
		for _, name := range names {
			assert.False(t, isListed[name], name)
			isListed[name] = true
		}
	}
}

package lookup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

func TestWriteSucceedsAfterItsQueriesAndHedgesWereRefused(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(10)
	proof, busyUntil := c.startGroup("*", 1, members), c.Now()+time.Second
	for _, member := range members {
		member.intercept = func(request *rpc.Request) bool {
			if c.Now() < busyUntil {
				request.Reply(&message.Busy{})
			}
			return c.Now() < busyUntil
		}
	}
	require.NoError(t, c.write(c.addReader(proof), c.signValue("presence", 1)))
}

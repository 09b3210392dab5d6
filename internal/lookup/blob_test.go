package lookup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
)

func TestReturnedBlobIsNeverAbsentLater(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	reader := c.addReader(c.startGroup("*", 1, members))
	blob := c.sign(record.Record{Kind: record.KindBlob, Sequence: 1, Value: []byte("at one member")})
	c.storeRecord(blob, members[:1])
	members[1].Pause()
	c.requireRecord(reader, blob)
	members[1].Resume()
	members[0].Kill()
	for index := range maxCachedBlobs {
		other := c.sign(record.Record{Kind: record.KindBlob, Sequence: 1, Value: fmt.Append(nil, index)})
		c.storeRecord(other, members[1:])
		c.requireRecord(reader, other)
	}
	require.ErrorIs(t, c.get(reader, blob.Key()).Err, ErrUnavailable)
	c.storeRecord(blob, members[1:])
	c.requireRecord(reader, blob)
}

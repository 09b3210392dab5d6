package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// listMisorderedOffsets returns the errors of two equal clocks at which a failed put outranks one that comes a second later.
// Three of seven members are wrong by skew. One device's quorum has them all, and the other's has only one. A fourth
// member, which is in both, is wrong by fourthSkew.
func listMisorderedOffsets(t *testing.T, skew, fourthSkew time.Duration) (offsets []time.Duration) {
	c := static.New(t)
	members := c.AddMembers(7)
	setLoopbackDelay(members...)
	proof := c.StartGroup("*", 1, members)
	for _, p := range members[4:] {
		p.SetClockOffset(skew)
	}
	members[2].SetClockOffset(fourthSkew)
	runWithout := func(absent []*static.Peer, device *static.Peer, name string) *record.Record {
		for _, p := range absent {
			p.Pause()
			defer p.Resume()
		}
		defer device.Kill()
		outcome := startPut(c, device, c.Owner, record.Record{Name: name}, lookup.WriteOptions{})
		require.True(t, c.RunUntil(lookup.DefaultTimeout, func() bool { return len(outcome.attempts) > 0 }))
		return outcome.attempts[0]
	}
	dropWrites(members, true)
	for offset := -9 * time.Second; offset <= 9*time.Second; offset += 130 * time.Millisecond {
		for index, absent := range [][2][]*static.Peer{{members[:2], members[5:]}, {members[5:], members[:2]}} {
			name, laptop, phone := fmt.Sprint("pointer", offset, index), c.AddReader(proof), c.AddReader(proof)
			setLoopbackDelay(laptop, phone)
			laptop.SetClockOffset(offset)
			phone.SetClockOffset(offset)
			// The devices learn which members are absent, so that the second put does not come later than necessary.
			for deviceIndex, device := range []*static.Peer{laptop, phone} {
				for _, p := range absent[deviceIndex] {
					p.Pause()
				}
				require.NoError(t, c.Get(device, record.DeriveKey(c.Owner.ID(), name)).Err)
				for _, p := range absent[deviceIndex] {
					p.Resume()
				}
			}
			failed := runWithout(absent[0], laptop, name)
			c.RunFor(time.Second)
			if runWithout(absent[1], phone, name).Sequence <= failed.Sequence {
				offsets = append(offsets, offset)
			}
		}
	}
	return offsets
}

func TestClocksThatAgreeKeepTheirOrderAroundTheirLimit(t *testing.T) {
	slowtest.Skip(t)
	for _, skew := range []time.Duration{-2 * time.Second, 900 * time.Millisecond, 2 * time.Second} {
		require.Empty(t, listMisorderedOffsets(t, skew, 0), "skew %s", skew)
	}
}

func TestClocksThatAgreeKeepTheirOrderIfTheMediansOfTwoQuorumsDifferWidely(t *testing.T) {
	slowtest.Skip(t)
	for _, skew := range []time.Duration{3 * time.Second, -5 * time.Second, 8 * time.Second} {
		require.Empty(t, listMisorderedOffsets(t, skew, 0), "skew %s", skew)
	}
}

func TestClocksThatAgreeKeepTheirOrderIfNoMajorityOfMembersAgrees(t *testing.T) {
	slowtest.Skip(t)
	require.Empty(t, listMisorderedOffsets(t, 8*time.Second, -8*time.Second))
}

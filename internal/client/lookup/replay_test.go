package lookup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// getFence returns the fence in query, or nil.
func getFence(query message.Message) *record.Record {
	if write, isWrite := query.(*message.Write); isWrite && write.Records[0].Role == record.RoleFence {
		return write.Records[0]
	}
	return nil
}

// replayFences makes the first member keep each fence that it receives, starting with withheld. It sends the previous
// one to the other members before the new one reaches them.
func replayFences(members []*static.Peer, proof *ring.Proof, withheld *record.Record) {
	colluder, config := members[0], proof.Config()
	setLoopbackDelay(colluder)
	colluder.Intercept = func(request *rpc.Request) bool {
		fence := getFence(request.Message)
		if fence != nil && fence.Version() != withheld.Version() {
			replay := &message.Write{QueryHeader: message.QueryHeader{Ref: config.Ref}, Records: []*record.Record{withheld}}
			for slot := range config.AllSlots().Without(0).All() {
				colluder.Endpoint.Send(config.Contact(slot), replay)
			}
			withheld = fence
		}
		return fence != nil
	}
	for _, p := range members[1:] {
		p.Intercept = func(request *rpc.Request) bool {
			isDelayed := getFence(request.Message) != nil && !request.IsOneWay
			if isDelayed {
				p.After(100*time.Millisecond, func() { p.Mux.Dispatch(request) })
			}
			return isDelayed
		}
	}
}

// Each fence that the members refuse is one more that the colluder can replay.
func TestReplayedFencesStarveNoConditionalPut(t *testing.T) {
	for _, lead := range []time.Duration{-time.Second, time.Hour} {
		c := static.New(t)
		members := c.AddMembers(4)
		proof := c.StartGroup("*", 1, members)
		base := c.SignValue("list", convertToSequence(c.WallTime().Add(lead)))
		c.StoreRecord(base, members)
		abandoned, err := c.SignValue(base.Name, base.Sequence+1).BuildPromise(proof.Config().NetworkID, record.RoleFence, 0)
		require.NoError(t, err)
		replayFences(members, proof, abandoned)
		for range 3 {
			outcome := runPut(c, c.AddReader(proof), record.Record{Name: base.Name}, requireVersion(base))
			require.NoError(t, outcome.err, "lead %s", lead)
			base = outcome.saved
		}
	}
}

// A colluder holds the record of a failed write. It hides that from reads, and attaches it to its votes on fences.
func TestVersionThatOnlyFencesFindStarvesNoConditionalPut(t *testing.T) {
	for name, test := range map[string]struct{ hasExpiry, isPruned bool }{
		"value": {}, "value with an expiry": {hasExpiry: true}, "pruned live value": {hasExpiry: true, isPruned: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(4)
			writer, base := c.AddReader(c.StartGroup("*", 1, members)), c.SignValue("list", 1)
			c.StoreRecord(base, members)
			draft := record.Record{Name: base.Name, Sequence: 2, Value: []byte("failed")}
			if test.hasExpiry {
				draft.ExpiresAt = uint64(c.WallTime().Add(time.Hour).Unix())
			}
			failed := c.Sign(draft)
			if test.isPruned {
				failed = failed.Prune()
			}
			static.Corrupt(members[:1], func(query message.Query) (message.Vote, *record.Record) {
				if getFence(query) == nil {
					return static.ClaimRecord(base)(query)
				}
				return message.Vote{Status: message.VoteSaved, Ref: query.Header().Ref, Version: failed.Version()}, failed
			})
			err := runPut(c, writer, record.Record{Name: base.Name}, requireVersion(base)).err
			if !test.isPruned {
				// The caller has seen the version in its condition, so a read must not go back.
				require.ErrorIs(t, err, errChanged)
				c.RequireRecord(writer, failed)
				err = runPut(c, writer, record.Record{Name: base.Name}, requireVersion(failed)).err
			}
			require.NoError(t, err)
		})
	}
}

func TestReadReturnsNoOlderVersionThanAFailedConditionHasSeen(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	base, failed := c.SignValue("list", 1), c.SignValue("list", 2)
	c.StoreRecord(base, members)
	static.Corrupt(members[:1], static.ClaimRecord(failed))
	require.ErrorIs(t, runPut(c, writer, record.Record{Name: base.Name}, requireVersion(base)).err, errChanged)
	static.Corrupt(members[:1], static.ClaimRecord(base))
	c.RequireRecord(writer, failed)
}

// Equal fences have one version, so a new member may copy that of the device which has lost. The winner's record is late.
func TestOnlyOneOfTwoDevicesSavesEqualConditionalRecordsAcrossHandoffs(t *testing.T) {
	for _, handoffCount := range []uint64{1, 2} {
		c := static.New(t)
		members, signed := c.AddMembers(4), c.SignValue("counter", 1)
		proof := c.StartGroup("*", 1, members)
		prevailing, superseded := c.AddReader(proof), c.AddReader(proof)
		// The first member receives only the fence of loser, and the others only that of winner.
		fences := map[*static.Peer]*record.Record{}
		for index, p := range members {
			p.Intercept = func(request *rpc.Request) bool {
				fence := getFence(request.Message)
				if write, isWrite := request.Message.(*message.Write); isWrite && write.IsForwarded() || fence == nil {
					return isWrite
				}
				device := superseded
				if request.From == prevailing.Endpoint.Self() {
					device = prevailing
				}
				fences[device] = fence
				return (index == 0) != (device == superseded)
			}
		}
		results := map[*static.Peer]error{}
		startWrite := func(device *static.Peer, timeout time.Duration) {
			options := requireVersion(nil)
			options.Timeout = timeout
			device.Client.Write([]*record.Record{signed}, options, func(err error) { results[device] = err })
		}
		startWrite(prevailing, time.Minute)
		startWrite(superseded, 5*time.Second)
		c.RunFor(6 * time.Second)
		require.NotErrorIs(t, results[superseded], lookup.ErrOutcomeUnknown)
		prevailing.Suspend()
		handOff := func(epoch uint64, copied ...*record.Record) {
			static.RemoveMemberships(proof, members)
			members = c.AddMembers(4)
			for _, r := range copied {
				c.StoreRecord(r, members)
			}
			proof = c.StartGroup("*", epoch, members)
			prevailing.Router.Add(proof)
			superseded.Router.Add(proof)
		}
		handOff(2, fences[superseded])
		startWrite(superseded, time.Minute)
		c.RunFor(5 * time.Second)
		require.NoError(t, results[superseded])
		if handoffCount == 2 {
			handOff(3, fences[prevailing], signed)
		}
		prevailing.Resume()
		require.True(t, c.RunUntil(time.Minute, func() bool { return len(results) == 2 }))
		require.ErrorIs(t, results[prevailing], lookup.ErrOutcomeUnknown, "%d handoffs", handoffCount)
	}
}

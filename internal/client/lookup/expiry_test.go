package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const (
	testLifetime = 20 * time.Second
	clockError   = 48 * time.Hour
)

// signExpiring returns a record that expires after lifetime, which may be negative.
func signExpiring(c *static.Cluster, sequence uint64, lifetime time.Duration) *record.Record {
	return c.Sign(record.Record{Name: "presence", Sequence: sequence, Value: []byte("online"), ExpiresAt: uint64(c.WallTime().Add(lifetime).Unix())})
}

// falsifyTime makes colluders the fastest peers, and has them lie about the time on every path.
func falsifyTime(colluders []*static.Peer, offset time.Duration) {
	for _, p := range colluders {
		p.Delay = time.Millisecond
		p.SetClockOffset(offset)
	}
}

// requireExpiryInTime checks that r is live, and then that it has expired, while the colluders and
// the reader's clock claim the opposite. Readers cache r, as after a write that timed out.
func requireExpiryInTime(c *static.Cluster, r *record.Record, colluders []*static.Peer, proofs ...*ring.Proof) {
	for _, offset := range []time.Duration{clockError, -clockError} {
		falsifyTime(colluders, offset)
		reader := c.AddReader(proofs...)
		reader.SetClockOffset(offset)
		reader.Client.Remember(r, false)
		require.Equal(c.T, lookup.GetResult{Record: r, Expired: offset < 0}, c.Get(reader, r.Key()))
		c.RunFor(testLifetime)
	}
}

func TestUnsavedVersionExpiresOnTime(t *testing.T) {
	slowtest.Skip(t)
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		colluders, honest := static.PickColluders(members)
		c.StoreRecord(c.SignValue("presence", 1), members)
		for index, holders := range [][]*static.Peer{nil, honest[:1], colluders, slices.Concat(colluders, honest[:1])} {
			unsaved := signExpiring(c, uint64(2+index), testLifetime)
			c.StoreRecord(unsaved, holders)
			requireExpiryInTime(c, unsaved, colluders, proof)
		}
	})
}

func TestColludersThatDenySavedVersionCannotMoveItsExpiry(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		colluders, honest := static.PickColluders(members)
		saved := signExpiring(c, 1, testLifetime)
		// The colluders acknowledged the write too.
		c.StoreRecord(saved, honest[:22])
		honest[0].Kill()
		requireExpiryInTime(c, saved, colluders, proof)
	})
}

func TestExpiryIsDecidedWhileColludersAreSilent(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		colluders, honest := static.PickColluders(members)
		static.KillPeers(colluders)
		unsaved := signExpiring(c, 1, -time.Second)
		c.StoreRecord(unsaved.Prune(), honest[:1])
		require.Equal(c.T, lookup.GetResult{Record: unsaved.Prune(), Expired: true}, c.Get(c.AddReader(proof), unsaved.Key()))
	})
}

func TestHoldersDecideExpiryWithoutCheck(t *testing.T) {
	c := static.New(t)
	members, saved := c.AddMembers(16), signExpiring(c, 1, testLifetime)
	proof := c.StartGroup("*", 1, members)
	c.StoreRecord(saved, members)
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			if read, isRead := request.Message.(*message.Read); isRead {
				require.Zero(t, read.Deadline)
			}
			return false
		}
	}
	// Nine of any eleven votes are a majority.
	requireExpiryInTime(c, saved, members[:2], proof)
}

func TestExpiredVersionStaysExpired(t *testing.T) {
	c := static.New(t)
	members, saved := c.AddMembers(4), signExpiring(c, 1, -time.Second)
	reader := c.AddReader(c.StartGroup("*", 1, members))
	c.StoreRecord(saved, members)
	for _, offset := range []time.Duration{0, -time.Minute} {
		falsifyTime(members, offset)
		require.Equal(t, lookup.GetResult{Record: saved, Expired: true}, c.Get(reader, saved.Key()))
	}
	c.RequireRecord(reader, c.Put(reader, record.Record{Name: "presence", Value: []byte("online")}))
}

func TestHotReadOfUnsavedVersionExpiresOnTime(t *testing.T) {
	h, _ := static.NewHotRing(t, func(c *static.Cluster) *record.Record { return c.SignValue("presence", 1) })
	static.ShedAllReads(h.Members)
	colluders, honest := static.PickColluders(h.Members)
	unsaved := signExpiring(h.Cluster, 2, testLifetime)
	// With 21 running holders, every quorum has too few of them.
	h.StoreRecord(unsaved, honest[:22])
	honest[0].Kill()
	requireExpiryInTime(h.Cluster, unsaved, colluders, h.Proofs...)
}

func TestAttestationMustDecideExpiry(t *testing.T) {
	c := static.New(t)
	proof, unsaved := c.Certify("*", 1, c.AddMembers(4)), signExpiring(c, 1, testLifetime)
	for deadline, isValid := range map[uint64]bool{0: false, unsaved.ExpiresAt - 1: true, unsaved.ExpiresAt: true, unsaved.ExpiresAt + 1: false} {
		votes := quorum.NewTally(proof.Config())
		for _, member := range proof.Config().Members {
			votes.Add(member.ID, message.Vote{Status: message.VoteVersion, Ref: proof.Config().Ref, Deadline: deadline})
		}
		require.Equal(t, isValid, votes.DecideRead(quorum.Read{Held: quorum.NewCandidate(unsaved)}).IsFinal(), "deadline %d", deadline)
	}
}

func TestWatchDeliversNoPushedValueAfterItsExpiry(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	writer, watcher := c.AddReader(proof), c.AddReader(proof)
	watcher.SetClockOffset(-clockError)
	results, expected := c.StartWatch(watcher), []lookup.GetResult{{}}
	for index, lifetime := range []time.Duration{-time.Second, testLifetime, testLifetime, -time.Second} {
		saved := signExpiring(c, uint64(1+index), lifetime)
		require.NoError(t, c.Write(writer, saved))
		expected = append(expected, lookup.GetResult{Record: saved, Expired: lifetime < 0})
		c.RunFor(3 * time.Second)
		require.Equal(t, expected, *results)
	}
}

// A quorum of 16 has 11 votes, of which 6 may be honest. That is no majority, so the reader needs more.
func TestExpiryNeedsNoCheckBesideFaultLimitLiars(t *testing.T) {
	c := static.New(t)
	members, saved, checkCount := c.AddMembers(16), signExpiring(c, 1, testLifetime), 0
	proof := c.StartGroup("*", 1, members)
	c.StoreRecord(saved, members)
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			if read, isRead := request.Message.(*message.Read); isRead && read.Deadline != 0 {
				checkCount++
			}
			return false
		}
	}
	requireExpiryInTime(c, saved, members[:5], proof)
	knownbug.ExpectMiss(t, "reads with a deadline", checkCount, 0, 48)
}

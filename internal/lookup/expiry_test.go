package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
)

const (
	testLifetime = 20 * time.Second
	clockError   = 48 * time.Hour
)

// signExpiring returns a record that expires after lifetime, which may be negative.
func (c *cluster) signExpiring(sequence uint64, lifetime time.Duration) *record.Record {
	return c.sign(record.Record{Name: "presence", Sequence: sequence, Value: []byte("online"), ExpiresAt: uint64(c.WallTime().Add(lifetime).Unix())})
}

// falsifyTime makes colluders the fastest peers, and has them lie about the time on every path.
func falsifyTime(colluders []*testPeer, offset time.Duration) {
	for _, p := range colluders {
		p.delay = time.Millisecond
		p.SetClockOffset(offset)
	}
}

// requireTimelyExpiry checks that r is live, and then that it has expired, while the colluders and
// the reader's clock claim the opposite. Readers cache r, as after a write that timed out.
func (c *cluster) requireTimelyExpiry(r *record.Record, colluders []*testPeer, proofs ...*ring.Proof) {
	for _, offset := range []time.Duration{clockError, -clockError} {
		falsifyTime(colluders, offset)
		reader := c.addReader(proofs...)
		reader.SetClockOffset(offset)
		reader.client.cache.remember(observation{GetResult: GetResult{Record: r}})
		require.Equal(c.t, GetResult{Record: r, Expired: offset < 0}, c.get(reader, r.Key()))
		c.RunFor(testLifetime)
	}
}

func TestUnsavedVersionExpiresOnTime(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		colluders, honest := pickColluders(members)
		c.storeRecord(c.signValue("presence", 1), members)
		for index, holders := range [][]*testPeer{nil, honest[:1], colluders, slices.Concat(colluders, honest[:1])} {
			unsaved := c.signExpiring(uint64(2+index), testLifetime)
			c.storeRecord(unsaved, holders)
			c.requireTimelyExpiry(unsaved, colluders, proof)
		}
	})
}

func TestColludersThatDenySavedVersionCannotMoveItsExpiry(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		colluders, honest := pickColluders(members)
		saved := c.signExpiring(1, testLifetime)
		// The colluders acknowledged the write too.
		c.storeRecord(saved, honest[:22])
		honest[0].Kill()
		c.requireTimelyExpiry(saved, colluders, proof)
	})
}

func TestExpiryIsDecidedWhileColludersAreSilent(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		colluders, honest := pickColluders(members)
		killPeers(colluders)
		unsaved := c.signExpiring(1, -time.Second)
		c.storeRecord(unsaved.Prune(), honest[:1])
		require.Equal(c.t, GetResult{Record: unsaved.Prune(), Expired: true}, c.get(c.addReader(proof), unsaved.Key()))
	})
}

func TestHoldersDecideExpiryWithoutCheck(t *testing.T) {
	c := newCluster(t)
	members, saved := c.addMembers(16), c.signExpiring(1, testLifetime)
	proof := c.startGroup("*", 1, members)
	c.storeRecord(saved, members)
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			if read, isRead := request.Message.(*message.Read); isRead {
				require.Zero(t, read.Deadline)
			}
			return false
		}
	}
	// Nine of any eleven votes are a majority.
	c.requireTimelyExpiry(saved, members[:2], proof)
}

func TestExpiredVersionStaysExpired(t *testing.T) {
	c := newCluster(t)
	members, saved := c.addMembers(4), c.signExpiring(1, -time.Second)
	reader := c.addReader(c.startGroup("*", 1, members))
	c.storeRecord(saved, members)
	for _, offset := range []time.Duration{0, -time.Minute} {
		falsifyTime(members, offset)
		require.Equal(t, GetResult{Record: saved, Expired: true}, c.get(reader, saved.Key()))
	}
	c.requireRecord(reader, c.put(reader, record.Record{Name: "presence", Value: []byte("online")}))
}

func TestHotReadOfUnsavedVersionExpiresOnTime(t *testing.T) {
	h, _ := newHotRing(t, signPresence)
	shedAllReads(h.members)
	colluders, honest := pickColluders(h.members)
	unsaved := h.signExpiring(2, testLifetime)
	// With 21 running holders, every quorum has too few of them.
	h.storeRecord(unsaved, honest[:22])
	honest[0].Kill()
	h.requireTimelyExpiry(unsaved, colluders, h.proofs...)
}

func TestAttestationMustDecideExpiry(t *testing.T) {
	c := newCluster(t)
	proof, unsaved := c.certify("*", 1, c.addMembers(4)), c.signExpiring(1, testLifetime)
	for deadline, isValid := range map[uint64]bool{0: false, unsaved.ExpiresAt - 1: true, unsaved.ExpiresAt: true, unsaved.ExpiresAt + 1: false} {
		votes := quorum.NewTally(proof.Config())
		for _, member := range proof.Config().Members {
			votes.Add(member.ID, message.Vote{Status: message.VoteVersion, Ref: proof.Config().Ref, Deadline: deadline})
		}
		require.Equal(t, isValid, votes.DecideRead(quorum.Read{Held: quorum.NewCandidate(unsaved)}).IsFinal(), "deadline %d", deadline)
	}
}

func TestWatchDeliversNoPushedValueAfterItsExpiry(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	writer, watcher := c.addReader(proof), c.addReader(proof)
	watcher.SetClockOffset(-clockError)
	results, expected := c.startWatch(watcher), []GetResult{{}}
	for index, lifetime := range []time.Duration{-time.Second, testLifetime, testLifetime, -time.Second} {
		saved := c.signExpiring(uint64(1+index), lifetime)
		require.NoError(t, c.write(writer, saved))
		expected = append(expected, GetResult{Record: saved, Expired: lifetime < 0})
		c.RunFor(3 * time.Second)
		require.Equal(t, expected, *results)
	}
}

// A quorum of 16 has 11 votes, of which 6 may be honest. That is no majority, so the reader needs more.
func TestExpiryNeedsNoCheckBesideFaultLimitLiars(t *testing.T) {
	c := newCluster(t)
	members, saved, checkCount := c.addMembers(16), c.signExpiring(1, testLifetime), 0
	proof := c.startGroup("*", 1, members)
	c.storeRecord(saved, members)
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			if read, isRead := request.Message.(*message.Read); isRead && read.Deadline != 0 {
				checkCount++
			}
			return false
		}
	}
	c.requireTimelyExpiry(saved, members[:5], proof)
	knownbug.ExpectFailure(t, "reads with a deadline", func(t require.TestingT) { require.Zero(t, checkCount, "reads with a deadline") })
}

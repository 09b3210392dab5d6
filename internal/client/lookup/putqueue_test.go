package lookup_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// putQueueTest starts puts of one name through one client. The value of each is its index.
type putQueueTest struct {
	*static.Cluster
	members  []*static.Peer
	writer   *static.Peer
	outcomes []*putOutcome
}

func newPutQueueTest(t *testing.T) *putQueueTest {
	c := static.New(t)
	members := c.AddMembers(4)
	return &putQueueTest{Cluster: c, members: members, writer: c.AddReader(c.StartGroup("*", 1, members))}
}

func (q *putQueueTest) startPuts(options ...lookup.WriteOptions) {
	for _, option := range options {
		draft := record.Record{Name: "presence", Value: fmt.Append(nil, len(q.outcomes))}
		q.outcomes = append(q.outcomes, startPut(q.Cluster, q.writer, q.Owner, draft, option))
	}
}

// recordSentValues returns the values that the first member receives from now on.
func (q *putQueueTest) recordSentValues() *[]string {
	values := new([]string)
	q.members[0].Intercept = func(request *rpc.Request) bool {
		if write, isWrite := request.Message.(*message.Write); isWrite && write.Records[0].Role == record.RoleRecord {
			*values = slices.Compact(append(*values, string(write.Records[0].Value)))
		}
		return false
	}
	return values
}

// requireSavedInOrder checks that outcomes have succeeded, with their own valid records, and that the last one is current.
func (q *putQueueTest) requireSavedInOrder(outcomes ...*putOutcome) {
	awaitPuts(q.Cluster, outcomes...)
	var previous *record.Record
	for _, outcome := range outcomes {
		require.NoError(q.T, outcome.err)
		require.Equal(q.T, []*record.Record{outcome.saved}, outcome.attempts)
		require.NoError(q.T, outcome.saved.Verify(q.writer.Router.Find(outcome.saved.Key()).Config().NetworkID))
		require.Equal(q.T, fmt.Sprint(slices.Index(q.outcomes, outcome)), string(outcome.saved.Value))
		require.Greater(q.T, outcome.saved.Sequence, lookup.GetVersion(previous).Sequence)
		previous = outcome.saved
	}
	q.RequireRecord(q.writer, previous)
	q.RunFor(time.Second)
	require.Zero(q.T, q.writer.Client.CountOperations())
}

func TestWaitingPutsBecomeOneWriteOfTheLast(t *testing.T) {
	q := newPutQueueTest(t)
	sent := q.recordSentValues()
	q.startPuts(make([]lookup.WriteOptions, 600)...)
	q.requireSavedInOrder(q.outcomes...)
	require.Equal(t, []string{"0", "512", "599"}, *sent)
}

func TestConditionalPutSeesThePutBeforeItAndIsNotCoalesced(t *testing.T) {
	q := newPutQueueTest(t)
	sent := q.recordSentValues()
	conditional := lookup.WriteOptions{Condition: func(current lookup.GetResult) error {
		require.Equal(t, "2", string(current.Record.Value))
		return nil
	}}
	q.startPuts(lookup.WriteOptions{}, lookup.WriteOptions{}, lookup.WriteOptions{}, conditional, lookup.WriteOptions{}, lookup.WriteOptions{})
	q.requireSavedInOrder(q.outcomes...)
	require.Equal(t, []string{"0", "2", "3", "5"}, *sent)
}

func TestReplacedPutGetsItsOwnLifetime(t *testing.T) {
	q := newPutQueueTest(t)
	q.writer.SetClockOffset(time.Hour)
	q.startPuts(lookup.WriteOptions{}, lookup.WriteOptions{Lifetime: time.Minute}, lookup.WriteOptions{})
	awaitPuts(q.Cluster, q.outcomes...)
	require.InDelta(t, q.WallTime().Unix()+60, q.outcomes[1].saved.ExpiresAt, 2)
	q.requireSavedInOrder(q.outcomes...)
}

func TestEarlierPutsGoOnIfTheLastIsWithdrawnAtAnyTime(t *testing.T) {
	for delay := time.Duration(0); delay < 600*time.Millisecond; delay += 20 * time.Millisecond {
		for _, isTimeout := range []bool{false, true} {
			q, last := newPutQueueTest(t), lookup.WriteOptions{}
			if isTimeout {
				last.Timeout = delay + 1
			}
			q.startPuts(lookup.WriteOptions{}, lookup.WriteOptions{}, lookup.WriteOptions{}, last)
			withdrawn := q.outcomes[3]
			q.RunFor(delay)
			if !isTimeout {
				withdrawn.cancel()
			}
			q.RunFor(time.Minute)
			require.Equal(t, withdrawn.err != nil && len(withdrawn.attempts) > 0, errors.Is(withdrawn.err, lookup.ErrOutcomeUnknown))
			if len(withdrawn.attempts) == 0 {
				q.requireSavedInOrder(q.outcomes[:3]...)
				continue
			}
			withdrawn.isDone, withdrawn.err, withdrawn.saved = true, nil, withdrawn.attempts[0]
			q.requireSavedInOrder(q.outcomes...)
		}
	}
}

func TestEarlierPutsGoOnIfTheCallerOfTheLastHasGivenUp(t *testing.T) {
	q, cancellation := newPutQueueTest(t), errors.New("the caller has gone")
	q.startPuts(lookup.WriteOptions{}, lookup.WriteOptions{}, lookup.WriteOptions{CheckCancelled: func() error { return cancellation }})
	q.requireSavedInOrder(q.outcomes[:2]...)
	require.Equal(t, cancellation, q.outcomes[2].err)
}

func TestReplacedPutFailsWithoutEffectIfTheLastHasAnUnknownOutcome(t *testing.T) {
	q := newPutQueueTest(t)
	q.startPuts(make([]lookup.WriteOptions, 3)...)
	awaitPuts(q.Cluster, q.outcomes[0])
	dropWrites(q.members, true)
	awaitPuts(q.Cluster, q.outcomes...)
	require.ErrorIs(t, q.outcomes[1].err, lookup.ErrUnavailable)
	require.NotErrorIs(t, q.outcomes[1].err, lookup.ErrOutcomeUnknown)
	require.Empty(t, q.outcomes[1].attempts)
	require.ErrorIs(t, q.outcomes[2].err, lookup.ErrOutcomeUnknown)
	require.Zero(t, q.writer.Client.CountOperations())
}

func TestPutsThatWaitBehindARevocationFail(t *testing.T) {
	q := newPutQueueTest(t)
	q.startPuts(make([]lookup.WriteOptions, 2)...)
	revocation := startPut(q.Cluster, q.writer, q.Owner, record.Record{Name: "presence", Kind: record.KindRevocation}, lookup.WriteOptions{})
	q.startPuts(make([]lookup.WriteOptions, 100)...)
	awaitPuts(q.Cluster, q.outcomes...)
	require.NoError(t, errors.Join(q.outcomes[0].err, q.outcomes[1].err, revocation.err))
	for _, outcome := range q.outcomes[2:] {
		require.ErrorIs(t, outcome.err, lookup.ErrRevoked)
	}
}

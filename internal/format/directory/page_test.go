package directory_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// buildRows returns the 2^depth rows of the ring. Rows with different seeds share no entry.
func buildRows(depth uint8, seed byte) (rows []message.Row) {
	for index := range uint64(1) << depth {
		row := message.Row{Prefix: keyspace.Prefix{}.Extend(index, depth)}
		for position := range byte(5) {
			address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, seed, byte(index), position}), 7000)
			row.Entries = append(row.Entries, ring.Contact{ID: identity.ID{seed, byte(index), position}, Address: address})
		}
		rows = append(rows, row)
	}
	return rows
}

// pageOwner exchanges encoded messages about its page.
type pageOwner struct {
	directory.Page
	t         *testing.T
	salt      uint16
	replySize int
}

func (o *pageOwner) querySource(rows []message.Row) (isConverged bool) {
	o.salt++
	request, err := message.Decode(message.Encode(o.BuildRequest(nil, o.salt)))
	require.NoError(o.t, err)
	encoded := message.Encode(directory.BuildReply(request.(*message.PageRequest), rows))
	reply, err := message.Decode(encoded)
	require.NoError(o.t, err)
	o.replySize = len(encoded)
	return o.ApplyReply(reply.(*message.PageReply), func(ring.Contact) bool { return true })
}

// syncUntilConverged asks sources that hold rows until the page has settled, and returns their number.
func (o *pageOwner) syncUntilConverged(rows []message.Row) (sourceCount int) {
	for sourceCount = 1; !o.querySource(rows); sourceCount++ {
		require.Less(o.t, sourceCount, 10)
	}
	return sourceCount
}

// countMatches returns the number of rows with whose entries those of the page begin.
func (o *pageOwner) countMatches(rows []message.Row) (matchCount int) {
	for _, expected := range rows {
		actual := o.FindRow(expected.Prefix.FirstKey().Prefix(ring.MaxDepth)).Entries
		if slices.EqualFunc(expected.Entries, actual[:min(len(actual), len(expected.Entries))], ring.Contact.Equal) {
			matchCount++
		}
	}
	return matchCount
}

func newConvergedOwner(t *testing.T, rows []message.Row) *pageOwner {
	o := &pageOwner{t: t}
	o.syncUntilConverged(rows)
	o.querySource(rows)
	return o
}

func TestPageSettlesAfterFourSourcesAndThenCostsNoEntries(t *testing.T) {
	o, rows := &pageOwner{t: t}, buildRows(6, 1)
	require.False(t, o.querySource(rows))
	require.False(t, o.FindRow(rows[0].Prefix).IsConfirmed)
	require.Equal(t, 3, o.syncUntilConverged(rows))
	require.True(t, o.FindRow(rows[0].Prefix).IsConfirmed)
	require.Less(t, o.replySize, 1200)
	require.GreaterOrEqual(t, o.countMatches(rows), 55, "a fingerprint collision can reorder a row")
}

func TestTwoFalseRepliesDisplaceNoEntry(t *testing.T) {
	rows, falseRows := buildRows(6, 1), buildRows(6, 2)
	o := newConvergedOwner(t, rows)
	for range 2 {
		require.False(t, o.querySource(falseRows))
		for _, row := range rows {
			require.EqualValues(t, 1, o.FindRow(row.Prefix).Entries[0].ID[0], "row %s", row.Prefix)
		}
	}
}

func TestFalseVoteOnOneRowNeedsAnotherSource(t *testing.T) {
	rows := buildRows(6, 1)
	o := newConvergedOwner(t, rows)
	rows[9] = buildRows(6, 2)[9]
	require.False(t, o.querySource(rows))
}

func TestTrueRepliesRemoveAFalsePage(t *testing.T) {
	o, rows := newConvergedOwner(t, buildRows(6, 2)), buildRows(6, 1)
	require.Equal(t, 4, o.syncUntilConverged(rows))
	for range 4 {
		o.querySource(rows)
	}
	for _, row := range rows {
		require.ElementsMatch(t, row.Entries, o.FindRow(row.Prefix).Entries)
	}
}

func TestStormNeedsNoSecondSource(t *testing.T) {
	rows, successors := buildRows(6, 1), buildRows(6, 2)
	o := newConvergedOwner(t, rows)
	for index := range rows {
		rows[index].Entries[index%5] = successors[index].Entries[0]
	}
	require.True(t, o.querySource(rows))
}

func TestPageFollowsSplitAndMerge(t *testing.T) {
	o := newConvergedOwner(t, buildRows(5, 1))
	for seed, depth := range []uint8{6, 5} {
		rows := buildRows(depth, byte(seed+2))
		o.syncUntilConverged(rows)
		o.querySource(rows)
		require.Equal(t, len(rows), o.CountRows())
		require.Equal(t, rows[7].Prefix, o.FindRow(rows[7].Prefix.FirstKey().Prefix(ring.MaxDepth)).Prefix)
	}
}

func TestFewRowsDoNotSettleAPage(t *testing.T) {
	rows := buildRows(6, 1)
	o := newConvergedOwner(t, rows)
	require.False(t, o.querySource(rows[:8]))
	require.Equal(t, len(rows), o.CountRows())
}

func TestSourcesThatAgreeOnHalfOfAPageDoNotSettleIt(t *testing.T) {
	o, rows := &pageOwner{t: t}, buildRows(6, 1)
	for range 8 {
		require.False(t, o.querySource(rows[:32]))
	}
	require.Equal(t, 4, o.syncUntilConverged(rows))
}

func TestRandomRepliesKeepAPageWithinItsLimits(t *testing.T) {
	random, contacts := rand.New(rand.NewPCG(1, 2)), buildRows(8, 1)
	page := directory.Page{Prefix: keyspace.Prefix{}.Extend(1, 1)}
	for range 50 {
		reply := new(message.PageReply)
		for range message.MaxPageRows {
			update := message.RowUpdate{Prefix: keyspace.Prefix{Bits: random.Uint64(), Length: 64}.Truncate(uint8(random.IntN(40)))}
			update.Added = contacts[random.IntN(len(contacts))].Entries[:random.IntN(6)]
			for range random.IntN(message.MaxRowEntries + 1) {
				update.Indexes = append(update.Indexes, byte(random.IntN(16)-8)|byte(random.IntN(2))*message.AddedEntry)
			}
			reply.Rows = append(reply.Rows, update)
		}
		page.ApplyReply(reply, func(contact ring.Contact) bool { return contact.ID[2] != 0 })
		request, err := message.Decode(message.Encode(page.BuildRequest(nil, 0)))
		require.NoError(t, err)
		for _, held := range request.(*message.PageRequest).Held {
			require.True(t, held.Prefix.Overlaps(page.Prefix))
			require.False(t, slices.ContainsFunc(page.FindRow(held.Prefix).Entries, func(contact ring.Contact) bool { return contact.ID[2] == 0 }))
		}
	}
}

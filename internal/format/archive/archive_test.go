package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

var (
	networkID    = [32]byte{7}
	ownerKey     = identity.NewKey(identity.Seed{1})
	lower, upper = keyspace.Prefix{}.Extend(0, 1), keyspace.Prefix{}.Extend(1, 1)
)

func signRecord(t *testing.T, draft record.Record) *record.Record {
	signed, err := record.Sign(draft, networkID, ownerKey)
	require.NoError(t, err)
	return signed
}

// signRecords returns count values, and one entry of each other kind.
func signRecords(t *testing.T, count int) (records []*record.Record) {
	for index := range count {
		records = append(records, signRecord(t, record.Record{Name: fmt.Sprint(index), Sequence: 5, Value: []byte("value")}))
	}
	fence, err := records[0].BuildPromise(networkID, record.RoleFence, 1)
	require.NoError(t, err)
	return append(records, fence,
		signRecord(t, record.Record{Kind: record.KindTombstone, Name: "deleted", Sequence: 2}),
		signRecord(t, record.Record{Kind: record.KindBlob, Sequence: 1, Value: []byte("blob")}),
		signRecord(t, record.Record{Name: "expired", Sequence: 2, ExpiresAt: 9, Value: []byte("erased")}).Prune())
}

func selectRecords(records []*record.Record, prefix keyspace.Prefix) []*record.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r *record.Record) bool { return !prefix.Contains(r.Key()) })
}

func encodeArchive(t *testing.T, records []*record.Record, prefixes ...keyspace.Prefix) []byte {
	var file bytes.Buffer
	writer := archive.NewWriter(&file, networkID, time.Unix(1000, 0))
	for _, prefix := range prefixes {
		added := archive.Range{Prefix: prefix, MemberCount: 43, GroupSize: 64, IsComplete: true}
		require.NoError(t, writer.AddRange(added, selectRecords(records, prefix)))
	}
	require.NoError(t, writer.Finish())
	return file.Bytes()
}

func readArchive(data []byte, prefix keyspace.Prefix) (records []*record.Record, err error) {
	reader, err := archive.Open(bytes.NewReader(data), int64(len(data)), networkID)
	if err != nil {
		return nil, err
	}
	for cursor := reader.NewCursor(prefix); ; {
		block, err := cursor.ReadBlock()
		if errors.Is(err, io.EOF) {
			return records, nil
		}
		if err != nil {
			return nil, err
		}
		records = append(records, block...)
	}
}

func listVersions(records []*record.Record) (versions []string) {
	for _, r := range records {
		versions = append(versions, fmt.Sprint(r.Key(), r.Version(), r.Pruned, string(r.Value)))
	}
	return slices.Sorted(slices.Values(versions))
}

func TestCursorReturnsTheRecordsOfAnyPrefix(t *testing.T) {
	records := signRecords(t, 600)
	data := encodeArchive(t, records, upper, lower)
	for _, prefix := range []keyspace.Prefix{{}, lower, upper.Extend(2, 2)} {
		read, err := readArchive(data, prefix)
		require.NoError(t, err)
		require.NotEmpty(t, read)
		require.Equal(t, listVersions(selectRecords(records, prefix)), listVersions(read), prefix)
	}
	reader, err := archive.Open(bytes.NewReader(data), int64(len(data)), networkID)
	require.NoError(t, err)
	require.EqualValues(t, 1000, reader.CreatedAt)
	require.Equal(t, []keyspace.Prefix{lower, upper}, []keyspace.Prefix{reader.Ranges[0].Prefix, reader.Ranges[1].Prefix})
	require.EqualValues(t, 43, reader.Ranges[0].MemberCount)
	require.EqualValues(t, len(records), reader.Ranges[0].RecordCount+reader.Ranges[1].RecordCount)
}

func TestEveryTruncationIsReported(t *testing.T) {
	data := encodeArchive(t, signRecords(t, 2), lower, upper)
	for size := range data {
		_, err := readArchive(data[:size], keyspace.Prefix{})
		require.ErrorIs(t, err, archive.ErrTruncated, "size %d", size)
	}
}

func TestConcatenatedArchivesAreReported(t *testing.T) {
	data := encodeArchive(t, signRecords(t, 2), lower, upper)
	_, err := readArchive(append(data, data...), keyspace.Prefix{})
	require.ErrorIs(t, err, archive.ErrDamaged)
}

func TestEveryChangedByteIsReported(t *testing.T) {
	data := encodeArchive(t, signRecords(t, 2), lower, upper)
	const magicSize, trailerMagicSize = len("pollen archive\n"), len("end\n")
	for offset := range data {
		expected := archive.ErrDamaged
		switch {
		case offset < magicSize:
			expected = archive.ErrNotArchive
		case offset == magicSize:
			expected = archive.ErrUnknownVersion
		case offset >= len(data)-trailerMagicSize:
			expected = archive.ErrTruncated
		}
		data[offset] ^= 0x82
		_, err := readArchive(data, keyspace.Prefix{})
		require.ErrorIs(t, err, expected, "offset %d", offset)
		data[offset] ^= 0x82
	}
}

func TestArchiveOfAnotherNetworkIsRefused(t *testing.T) {
	data := encodeArchive(t, nil, lower)
	_, err := archive.Open(bytes.NewReader(data), int64(len(data)), [32]byte{8})
	require.ErrorIs(t, err, archive.ErrForeign)
	require.ErrorContains(t, err, "its network is 0700")
}

func TestInvalidEntriesWithValidChecksumsAreRefused(t *testing.T) {
	valid := signRecord(t, record.Record{Name: "a", Sequence: 1})
	forged := *valid
	forged.Sequence++
	ownPrefix := valid.Key().Prefix(1)
	for cause, test := range map[string]struct {
		prefix keyspace.Prefix
		record *record.Record
	}{
		"signature":         {ownPrefix, &forged},
		"outside the range": {ownPrefix.Sibling(), valid},
		"of era 1":          {ownPrefix, signRecord(t, record.Record{Name: "a", Sequence: 1 << record.EraShift})},
	} {
		var file bytes.Buffer
		writer := archive.NewWriter(&file, networkID, time.Time{})
		require.NoError(t, writer.AddRange(archive.Range{Prefix: test.prefix}, []*record.Record{test.record}))
		require.NoError(t, writer.Finish())
		_, err := readArchive(file.Bytes(), keyspace.Prefix{})
		require.ErrorIs(t, err, archive.ErrDamaged)
		require.ErrorContains(t, err, cause)
	}
}

func TestOverlappingRangesAreRefused(t *testing.T) {
	_, err := readArchive(encodeArchive(t, nil, keyspace.Prefix{}, upper), keyspace.Prefix{})
	require.ErrorContains(t, err, "ranges overlap")
}

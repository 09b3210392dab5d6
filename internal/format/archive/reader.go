package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

// Reader reads an archive. It is safe for concurrent use.
type Reader struct {
	Manifest

	input io.ReaderAt
	// end is the offset of the trailer.
	end int64
}

// Open reads the manifest of the archive in the first size bytes of input, and checks that it belongs to networkID.
func Open(input io.ReaderAt, size int64, networkID [32]byte) (*Reader, error) {
	r := &Reader{input: input, end: size - trailerSize}
	err := r.checkHeader(size)
	if err != nil {
		return nil, err
	}
	trailer, err := r.readBytes(r.end, trailerSize)
	if err != nil {
		return nil, err
	}
	if !bytes.HasSuffix(trailer, []byte(trailerMagic)) {
		return nil, fmt.Errorf("%w: its %d bytes do not end with the trailer", ErrTruncated, size)
	}
	manifestEnd, err := r.readBlock(int64(binary.BigEndian.Uint64(trailer)), &r.Manifest)
	if err != nil {
		return nil, fmt.Errorf("read manifest: %w", err)
	}
	if manifestEnd != r.end {
		return nil, fmt.Errorf("%w: its manifest ends at offset %d, expected %d", ErrDamaged, manifestEnd, r.end)
	}
	if r.NetworkID != networkID {
		return nil, fmt.Errorf("%w: its network is %x, expected %x", ErrForeign, r.NetworkID, networkID)
	}
	return r, nil
}

func (r *Reader) checkHeader(size int64) error {
	header, err := r.readBytes(0, min(size, headerSize))
	switch {
	case err != nil:
		return err
	case !strings.HasPrefix(headerMagic, string(header[:min(len(header), len(headerMagic))])):
		return fmt.Errorf("%w: it starts with %q, expected %q", ErrNotArchive, header, headerMagic)
	case size < headerSize+trailerSize:
		return fmt.Errorf("%w: it has only %d bytes", ErrTruncated, size)
	case header[headerSize-1] != formatVersion:
		const text = "%w: its format version is %d, this program supports %d"
		return fmt.Errorf(text, ErrUnknownVersion, header[headerSize-1], formatVersion)
	}
	return nil
}

func (r *Reader) readBytes(offset, size int64) ([]byte, error) {
	data := make([]byte, size)
	_, err := io.ReadFull(io.NewSectionReader(r.input, offset, size), data)
	if err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of the archive: %w", size, offset, err)
	}
	return data, nil
}

// readBlock decodes the block at offset into payload, and returns the offset of the next one.
func (r *Reader) readBlock(offset int64, payload wire.Value) (int64, error) {
	if offset < headerSize || offset > r.end-blockOverhead {
		return 0, fmt.Errorf("%w: block offset %d is outside its %d bytes", ErrDamaged, offset, r.end+trailerSize)
	}
	sizeField, err := r.readBytes(offset, 4)
	if err != nil {
		return 0, err
	}
	payloadSize := int64(binary.BigEndian.Uint32(sizeField))
	if payloadSize > min(maxPayloadSize, r.end-offset-blockOverhead) {
		return 0, fmt.Errorf("%w: the block at offset %d has the invalid size %d", ErrDamaged, offset, payloadSize)
	}
	block, err := r.readBytes(offset, payloadSize+blockOverhead)
	if err != nil {
		return 0, err
	}
	content := block[:len(block)-crc32.Size]
	if computeChecksum(offset, content) != binary.BigEndian.Uint32(block[len(content):]) {
		return 0, fmt.Errorf("%w: the block at offset %d has an invalid checksum", ErrDamaged, offset)
	}
	err = wire.Decode(content[4:], payload)
	if err != nil {
		return 0, fmt.Errorf("%w: the block at offset %d: %w", ErrDamaged, offset, err)
	}
	return offset + int64(len(block)), nil
}

// ListRanges returns the ranges that overlap prefix.
func (r *Reader) ListRanges(prefix keyspace.Prefix) []Range {
	return slices.DeleteFunc(slices.Clone(r.Ranges), func(listed Range) bool { return !listed.Prefix.Overlaps(prefix) })
}

// Verify reads all records of prefix.
func (r *Reader) Verify(prefix keyspace.Prefix) (err error) {
	for cursor := r.NewCursor(prefix); err == nil; {
		_, err = cursor.ReadBlock()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Cursor reads the records of one prefix, a block at a time.
type Cursor struct {
	reader *Reader
	prefix keyspace.Prefix
	// unread holds the ranges, of which the first is reduced to its unread blocks.
	unread []Range
}

// NewCursor returns a Cursor before the first record of prefix.
func (r *Reader) NewCursor(prefix keyspace.Prefix) *Cursor {
	return &Cursor{reader: r, prefix: prefix, unread: r.ListRanges(prefix)}
}

// ReadBlock returns the next records, which it has verified and which may be none. It returns io.EOF after the last.
func (c *Cursor) ReadBlock() ([]*record.Record, error) {
	c.unread = slices.DeleteFunc(c.unread, func(unread Range) bool { return unread.RecordCount == 0 })
	if len(c.unread) == 0 {
		return nil, io.EOF
	}
	current := &c.unread[0]
	var block recordBlock
	next, err := c.reader.readBlock(int64(current.offset), &block)
	if err != nil {
		return nil, fmt.Errorf("read range %s: %w", current.Prefix, err)
	}
	selected, err := c.selectRecords(block, current)
	if err != nil {
		return nil, fmt.Errorf(
			"read range %s: %w: the block at offset %d: %w",
			current.Prefix,
			ErrDamaged,
			current.offset,
			err,
		)
	}
	current.offset, current.RecordCount = uint64(next), current.RecordCount-uint64(len(block))
	return selected, nil
}

// selectRecords checks that block belongs to current, and verifies and returns its records in the cursor's prefix.
func (c *Cursor) selectRecords(block recordBlock, current *Range) (selected []*record.Record, err error) {
	if uint64(len(block)) != min(current.RecordCount, maxBlockRecords) {
		return nil, fmt.Errorf("it has %d records, expected %d", len(block), min(current.RecordCount, maxBlockRecords))
	}
	for _, r := range block {
		key := r.Key()
		if !current.Prefix.Contains(key) || r.Era() > current.Era {
			return nil, fmt.Errorf("record %s of era %d is outside the range or after its era %d", key, r.Era(), current.Era)
		}
		if c.prefix.Contains(key) {
			selected = append(selected, r)
		}
	}
	return selected, record.VerifyAll(selected, c.reader.NetworkID)
}

package archive

import (
	"cmp"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

// Writer writes an archive in one pass. After an error, it writes nothing more.
type Writer struct {
	Manifest

	output io.Writer
	offset int64
	err    error
}

// NewWriter starts an archive in output.
func NewWriter(output io.Writer, networkID [32]byte, createdAt time.Time) *Writer {
	w := &Writer{Manifest: Manifest{NetworkID: networkID, CreatedAt: uint64(max(createdAt.Unix(), 0))}, output: output}
	w.writeBytes(append([]byte(headerMagic), formatVersion))
	return w
}

// AddRange writes records, which are verified and in the prefix of added. That overlaps no earlier range.
func (w *Writer) AddRange(added Range, records []*record.Record) error {
	start := w.offset
	for block := range slices.Chunk(recordBlock(records), maxBlockRecords) {
		w.writeBlock(&block)
	}
	added.offset, added.ByteCount, added.RecordCount = uint64(start), uint64(w.offset-start), uint64(len(records))
	w.Ranges = append(w.Ranges, added)
	return w.err
}

// Finish writes the manifest. No reader accepts the archive before that.
func (w *Writer) Finish() error {
	slices.SortFunc(w.Ranges, func(a, b Range) int { return cmp.Compare(a.Prefix.Bits, b.Prefix.Bits) })
	trailer := append(binary.BigEndian.AppendUint64(nil, uint64(w.offset)), trailerMagic...)
	w.writeBlock(&w.Manifest)
	w.writeBytes(trailer)
	return w.err
}

func (w *Writer) writeBlock(payload wire.Value) {
	block := wire.Append(make([]byte, 4), payload)
	binary.BigEndian.PutUint32(block, uint32(len(block)-4))
	w.writeBytes(binary.BigEndian.AppendUint32(block, computeChecksum(w.offset, block)))
}

func (w *Writer) writeBytes(data []byte) {
	if w.err == nil {
		_, w.err = w.output.Write(data)
		w.offset += int64(len(data))
	}
}

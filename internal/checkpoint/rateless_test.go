package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

// This file compares checkpoints with the other design of journal/checkpoint.md: each successor
// reconciles with each frozen member through a rateless invertible Bloom lookup table.

const (
	itemSize   = 56
	symbolSize = itemSize + 8 + 1
	// firstSymbolCount fills one datagram, and maxSymbolCount one message.
	firstSymbolCount = 16
	maxSymbolCount   = message.MaxKeyFilterSize / symbolSize
	tableSize        = 2048
)

// symbol is the XOR of some items and of their checksums, and their number modulo 256.
type symbol [symbolSize]byte

func buildSymbol(item []byte) (s symbol) {
	checksum := sha256.Sum256(item)
	copy(s[copy(s[:], item):], checksum[:8])
	s[symbolSize-1] = 1
	return s
}

func (s *symbol) add(other symbol, factor byte) {
	subtle.XORBytes(s[:], s[:symbolSize-1], other[:symbolSize-1])
	s[symbolSize-1] += factor * other[symbolSize-1]
}

// addToTable adds s to the symbol at each index i with probability 1 / (1 + i/2).
func addToTable(table []symbol, s symbol, factor byte) {
	random := rand.New(rand.NewPCG(binary.BigEndian.Uint64(s[itemSize:]), 0))
	for index := 0.0; index < float64(len(table)); index += math.Ceil((index + 1.5) * (1/math.Sqrt(random.Float64()) - 1)) {
		table[int(index)].add(s, factor)
	}
}

func encodeIndex(index store.Index) []symbol {
	table := make([]symbol, tableSize)
	for entry := range index.Entries(keyspace.Prefix{}) {
		item := append(binary.BigEndian.AppendUint64(entry.Key[:], entry.Version.Sequence), entry.Version.Hash[:]...)
		addToTable(table, buildSymbol(item), 1)
	}
	return table
}

func decodeDifference(remote, local []symbol) (entries []statesync.Entry, isComplete bool) {
	table := slices.Clone(remote)
	for index := range table {
		table[index].add(local[index], 255)
	}
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for index := range table {
			s := table[index]
			if count := s[symbolSize-1]; count != 1 && count != 255 {
				continue
			}
			if pure := buildSymbol(s[:itemSize]); bytes.Equal(pure[:symbolSize-1], s[:symbolSize-1]) {
				addToTable(table, s, 255)
				if hasProgress = true; s[symbolSize-1] == 1 {
					version := record.Version{Sequence: binary.BigEndian.Uint64(s[32:]), Hash: [16]byte(s[40:])}
					entries = append(entries, statesync.Entry{Key: keyspace.Key(s[:]), Version: version})
				}
			}
		}
	}
	return entries, table[0] == symbol{}
}

// requestSymbols doubles the received symbols until they decode. A KeyFilterRequest carries the offset.
func requestSymbols(p, source *syncgroup.Peer, local, remote []symbol, onDone func([]statesync.Entry)) {
	rpc.Call(p.Transport, source.Contact, &message.KeyFilterRequest{Salt: uint64(len(remote))}, rpc.CallOptions{Timeout: time.Minute}, func(reply *message.KeyFilter, err error) {
		if err == nil {
			for encoded := range slices.Chunk(reply.Bits, symbolSize) {
				remote = append(remote, symbol(encoded))
			}
			if entries, isComplete := decodeDifference(remote, local); isComplete {
				onDone(entries)
				return
			}
		}
		requestSymbols(p, source, local, remote, onDone)
	})
}

func (f *fixture) runRatelessHandoff() time.Duration {
	remainingCount := f.successor.Size()
	for _, p := range f.Peers {
		local, sourceCount := encodeIndex(p.Store.Snapshot()), 0
		rpc.Handle(p.Mux, func(request *rpc.Request, m *message.KeyFilterRequest) {
			reply, symbolCount := new(message.KeyFilter), min(max(m.Salt, firstSymbolCount), maxSymbolCount)
			if m.Salt == 0 {
				symbolCount = 1
			}
			for _, s := range local[m.Salt:][:symbolCount] {
				reply.Bits = append(reply.Bits, s[:]...)
			}
			request.Reply(reply)
		})
		if f.successor.FindSlot(p.Contact.ID) < 0 {
			continue
		}
		isRequested := map[statesync.Entry]bool{}
		// Without faults a quorum of sources suffices, and each record is fetched once, from a holder.
		for _, slot := range f.Random().Perm(len(f.members))[:f.predecessor.Quorum()] {
			requestSymbols(p, f.members[slot], local, nil, func(entries []statesync.Entry) {
				entries = slices.DeleteFunc(entries, func(entry statesync.Entry) bool { return isRequested[entry] })
				for _, entry := range entries {
					isRequested[entry] = true
				}
				p.FetchAll(entries, p.NewPicker(syncgroup.BuildConfig(f.members[slot])), 0, func() {
					if sourceCount++; sourceCount == f.predecessor.Quorum() {
						remainingCount--
					}
				})
			})
		}
	}
	return f.WaitUntil(func() bool { return remainingCount == 0 })
}

func TestCheckpointSendsFewerDatagramsThanRatelessMerges(t *testing.T) {
	common := syncgroup.SignRecords(t, 10_000, 1, 0)
	for _, changeCount := range []int{0, 3, 30, 300} {
		changes := syncgroup.SignRecords(t, changeCount, 2, 1000)
		for seed := range uint64(3) {
			measure := func(name string, run func(*fixture) time.Duration) uint64 {
				f := newFixture(t, seed, groupSize, common...)
				f.scatterRecords(changes)
				duration := run(f)
				datagramCount, byteCount := f.CountTraffic()
				t.Logf("%d changes, seed %d, %s: %d datagrams, %d kB, %.2f s", changeCount, seed, name, datagramCount, byteCount/1000, duration.Seconds())
				return datagramCount
			}
			assert.Less(t, measure("checkpoint", func(f *fixture) time.Duration { return f.runHandoff(f.members) }), measure("rateless", (*fixture).runRatelessHandoff))
		}
	}
}

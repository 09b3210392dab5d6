# Store: a log with a Merkle trie instead of bbolt

## Problem

A peer holds about 10,000 records of 1 KB per slot and syncs every acknowledged write. The whole peer has 25 MB
of memory, and a test network of 2,000 peers shares 80 GB of one disk. Keys are hashes, so writes have no locality.

## Options

One process on ext4 on a virtual disk, AMD EPYC, shared with other work; three alternating runs of a throwaway
program. Load is 10,000 records in synced batches of 50. Bytes written are `write_bytes` of `/proc/self/io`.

| | Append-only log | bbolt 1.5.1, default options |
|---|---|---|
| Load time | 181, 250, 252 ms | 643, 678, 674 ms |
| Bytes written by the load | 12 MB | 98 MB |
| File size after the load | 11 MB | 33 MB (it grows the file ahead of use) |
| One synced write | 269, 325, 353 µs; 5 KB | 461, 475, 464 µs; 40 KB |
| Read and decode one record | 5.0, 5.0, 5.4 µs | 4.8, 4.5, 4.4 µs |
| Memory after reading all records | 0.97 MB of heap | 0.1 MB of heap and 18 MB of mapped pages |
| Open | 41 to 45 ms | not measured |
| Longest commit callback during compactions | 3.8, 4.8, 4.0 ms | does not apply |

The log wins on bytes written and on resident memory; bbolt reads slightly faster. Multiplied by 2,000 peers, the
load would write 24 GB against 196 GB; that is an extrapolation, not a run. bbolt would also have needed a separate
digest index and a second implementation for the simulator. The cost of the log is that recovery and compaction are
our code, and that every start reads the whole log.

## Decisions

- **The index is the Merkle tree.** The plan was google/btree plus a digest cache. The B-tree alone took 1.23 MB
  for 10,000 entries. A radix-16 trie with sorted leaves takes 0.97 MB with its digests and counts, and leaves
  nothing to keep consistent between two structures.
- **A separate header records the synced length.** Without it, a truncated log looks like a torn tail. Syncing it
  would double the `fsync` calls, so it is written after the data is synced and left to write-back. It can lag but
  never lead, so it raises no false alarm.
- **Commits are atomic.** That lets a state blob that changes several times reach the log once, without breaking
  the order of changes, and it bounds the backlog of blobs on a full disk.
- **Compaction follows the index, not the log.** It needs no second parser and skips damaged ranges for free. The
  price is space for a second copy of the live data.
- **Accepted risk.** After damage, recovery searches byte by byte for the next valid frame, which could be one that
  an owner embedded in a value. The checksum covers the frame's offset, state blobs are discarded in that case, and
  every receiver verifies records, so the worst outcome is one faulty member. [Later work](embedded-frames.md) closed that.

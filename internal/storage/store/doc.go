// Package store keeps a peer's records, the newest per key, and its named state blobs in a
// checksummed append-only log with an in-memory Merkle index.
//
// A Store is single-threaded. Changes are visible at once and become durable in order: a crash
// reverts the Store to an earlier moment, never to one before a completed Sync.
//
// # Files
//
//	store.lock          empty; locked while the store is open
//	store.header        "pollen store\n", version (1 byte), start and synced end of the log (8 each), CRC-32C
//	store-N.marker      empty; renamed after each commit, so that N is the synced end of the log
//	store-NNNNNNNN.log  the 2 MiB of the log from offset NNNNNNNN * 2 MiB
//
// The log is a sequence of frames, which may span files: CRC-32C seeded with the frame's offset
// (4 bytes), kind (1), payload size (4), payload. Integers are big-endian.
//
// A commit is atomic. It syncs the log and then the header, so that damage to any acknowledged byte
// is detected. A store that is damaged at its start keeps its valid records and discards all state
// blobs, the peer's identity among them. One that finds damage while it runs acknowledges nothing
// more. A commit that fails, as on a full disk, is retried while reads continue. After a restart, the log ends
// where the header says, and the first Sync writes the header again, so nothing relies on a page whose writeback failed.
//
// Compaction copies the live frames and removes the old files. It works on an eighth of the log at a
// time, which bounds the free space that it needs. It also runs on a timer, so that replaced and deleted values leave the files.
//
// The log records the marker's inode number and birth time, which reveal a directory that was copied file by
// file. A marker beyond the end of the log reveals files that were overwritten with older contents. Renaming a
// directory, or changing owners and modes, keeps it the original. A restored disk image cannot be detected.
//
// A store of format 1 or 2 opens as it is. Its first commit records whether it is a copy, and then sets the version in
// the header, which makes older programs refuse it.
//
// # Digests
//
// The index is a copy-on-write binary trie. The SHA-256 digest of a prefix is zero if it has no
// record; the hash of a 0 byte, the key, the sequence number and the version hash if it has one; and
// otherwise the hash of a 1 byte and the digests of its two halves. Pruning an expired value changes
// no digest.
package store

# A client's minimum version blocked a key (U30)

Model testers of the operator's tools and of storage found it. After a reopening, or after all members had lost a version before its fsync, each get and put of that key timed out in a client that had
seen it and 512 other keys.

The client kept 32,768 minimum versions, but dropped the record if more than f members had voted for it, on the assumption that the group could not lose it. A read needs a record at or above the minimum.

The first fix kept the record of every minimum version. A model tester measured 53 MB for 8,000 records of 4 kB, so about 215 MB at the limit, which is too much for a desktop application. In its place:

- A read reports a reopening whatever the minimum version of an earlier era, and the read before a write ignores the minimum version. So an owner can always write.
- The client keeps 16 MiB of confirmed records in place of 512, and every unconfirmed one as before.

**Limit.** If all holders lose a version before its fsync, a client that has read it, and 16 MiB of other records since, gets "unavailable" for that key until it is written again. Votes cannot say "unsynced"
without a new format, and a member that withheld them would stop reads while its disk is full.

No rule of the client removes that limit. It has only the hash of the lost version, and every record that still exists is older, so "unavailable" is its only true answer.

Tests: `TestOwnerWritesAgainAfterAReopening`, `TestReaderKeepsAVersionThatAllMembersHaveLost`, and for the limit the expected failure in `TestReaderWithAFullCacheReadsAKeyWhoseVersionWasLost`. Cost: up to 16 MiB of records in a client.

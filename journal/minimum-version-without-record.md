# A client's minimum version blocked a key (U30)

Model testers of the operator's tools and of storage found it. After a reopening, or after all members had lost a version before its fsync, each get and put of that key timed out in a client that had
seen it and 512 other keys.

The client kept 32,768 minimum versions, but dropped the record if more than f members had voted for it, on the assumption that the group could not lose it. A read needs a record at or above the minimum.
The client keeps the record of every minimum version, as certified reads already did. An exception for eras would have left the second trigger, and a flag for unsynced votes a recovery from few members.

Tests: `TestOwnerWritesAgainAfterAReopening`, `TestReaderKeepsAVersionThatAllMembersHaveLost`. Cost: memory for up to 32,768 records, which is 134 MB if all have values of 4,096 bytes (computed).

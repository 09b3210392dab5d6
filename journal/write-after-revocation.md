# A signed write after a revocation is reported as saved (U21)

Model testers of histories and of clients found it: `PUT ?if_newer=succeed` answered 200 for a name whose revocation was saved.

The writer took any newer version for a concurrent write. Checking the record that members attach would not do, because the first one may be an older
version from a member that lacks the revocation. So a signed put that meets a newer version makes a quorum read, like a publish, and fails if that finds a
revocation. A plain put needs none, since it has read the key after it began.

Test: `TestReservedWriteFailsOnlyBesideARevocation`. Cost: one quorum read for a signed put that loses to a concurrent one.

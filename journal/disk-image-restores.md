# A member that is restored from a disk image votes for old versions (K2)

**Found by** the project's own records. It has two parts.

**Files overwritten in place: fixed** by the [marker](restore-detection-marker.md). `TestRestoredFilesAreDetectedUntilMarkedOriginal/only_changed_files_overwritten` fails without it.

**Disk images and file system snapshots: open, with no fix possible.** Take two runs of a group of seven. In the first, members A, B and C lose power at time t, and nothing is written.
In the second, images of their disks are taken at t, they and D and E save a write, and the images are put back. In both, D and E are then off, and A, B, C, F and G start.
These five have the same bits in both runs, and receive the same messages. In the first run they are a quorum of honest members with their disks, and must serve. So they serve in the second.

| Option | Why it fails |
|---|---|
| A new identity at every start | A power cut then destroys every range |
| Members record each other's progress | F and G were off. A record that every quorum meets is a second quorum round for each write, and its holders can be restored too |
| The supervisor counts each peer's starts | Lookups would depend on it, and an image can be from the latest start |
| Clocks | The downtime of the two runs can be equal |
| A counter in hardware | Home peers cannot rely on one, and virtual ones are restored with the image |

**Can the peers that saw a member's later state expose it?** Only those that run. The second run has D and E off, and the first forbids waiting for them, since two of seven may be gone for good. The writer may have exited.
An accusation would also need a signed counter in each acknowledgement, or any colluder could evict a member. Witnesses that do run need no accusation: a catch-up waits up to 5 s for a quorum of members that have not
restarted, and merges their records meanwhile. `TestMembersFromDiskImagesCatchUpFromARunningMinority` restores five of seven, and reads old values if that wait is removed.

Such a member counts against the fault limit. It still catches up before it votes, so harm needs more than f of them and colluders together.
The same holds for a directory that is used again after a copy of it has resumed its identity through `accept-backup`.

**Test.** `TestMembersRestoredFromDiskImagesFormNoStaleQuorum` in `internal/node` is the second run, and is expected to fail.

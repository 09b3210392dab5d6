# Detecting damaged, restored and copied stores

**Problem.** A member that keeps its identity after losing acknowledged data votes for old versions. Four real peers returned an old
value and a false 404 after a second bit flip; 22 restored directories formed a stale quorum with 21 members that had missed writes.

## Damage

The marker that accepted damage cleared the flag for everything before it. It now holds a checksum of the frames that were valid
then. Rewriting the log after damage would do too, but needs free space and leaves the old log in use until it ends.

The first design left the header to the kernel's write-back, on the guess that a stale header "only weakens" detection.

| Option | Still missed after a power loss | Commit of one record (ext4 on a shared virtual disk, three alternating runs) |
|---|---|---|
| Unsynced header | Any damage to the last 30 s of commits | 204, 383, 239 µs |
| Also treat a gap as damage if a later commit was started | Damage to the last commit; a truncated or deleted last segment | The same writes |
| Also sync the header (chosen) | Nothing that was acknowledged | 412, 325, 434 µs |

No hard disk was measured; expect twice the commit time there. Treating every gap before a valid commit frame as damage needs no
second sync, but a torn write looks the same, and one power cut could then cost many members their identities.

The property test over damage, restarts and compaction fails on the old code at its fifth step.

## Copies

| Evidence | Misses |
|---|---|
| Inode number or birth time | `cp -a backup/. directory/`, which overwrites in place |
| Change time of a file that the store never writes | `rsync`, which skips that file |
| Both, and a header whose change time is later than its modification time (chosen) | Disk images; overwriting only the changed files in place without their times |

`chown -R` is a false positive. It costs nothing unless it hits half of a group at once, since a restarted member catches up anyway.

Giving a copy a new identity would be simpler and would also cover forgotten agreement votes. But a false positive on most of a group
would destroy the range, with no way back. So the peer keeps its identity and does not count as a source.

That rule alone deadlocks with 22 restored members of 64: the other 42 are no quorum, and a recovery keeps the 22 in the successor.
So when more than f sources say that they are restored, 33 others suffice. To abuse that, k colluders claim a restore and
12 more lie as sources, which needs 13 real restores beside all 21 colluders.

Recording the mode and owner would excuse a `chmod -R`, but also `cp -a` in place followed by `chown -R`, which is how operators restore.
The metadata of the two are the same, and a missed restore can give a wrong answer, so the false positive stays.

A backup can predate a slot. The first bound on the forgotten configurations was the newest list of the peer's groups plus four
intervals, which fails when those groups are further behind. The local clock can be wrong too. The supervisor's last list number, from a reply
to the new process, needs no margin. Its cost is that the peer distrusts itself in every new group while the supervisor is down.

## Erasure

Overwriting one value in place would break the checksums that detect damage. A forced compaction reuses tested code. By calculation, a member at the
production write rate compacts about every 4 hours anyway, so a deadline of 6 hours adds little; one of an hour would rewrite 1 GB a day for three ranges.

Former members kept deleted values for as long as their range was stalled or reopened. An age limit would discard last copies, as the
size limit did. They now fetch newer versions of the keys that they hold, and refuse new slots above the size limit.

## Later

A restored peer now [takes a new identity](restored-member-identity.md), and [a marker file](restore-detection-marker.md) detects the restore.

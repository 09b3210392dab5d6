# Disk format 3, and the end of accepted backups

## Problem

Build fa62737 could run beside 770dcd6 and be rolled back to it, and a copied directory could resume its identity through `accept-backup`.
Fourteen rows of the known issues came from those two abilities. Some of the code recognized an old binary by the files that it happened to delete
(a sentinel file, a canary list, a lock file). Acceptance needed confirmations, tokens, screening, permits, watermarks and generations from the clock,
and each had been added to close a hole in the one before.

## Decisions

**Keep reading formats 1 and 2.** The code review proposed to refuse them. All three formats have one layout, so reading costs about 30 lines, against an
offline converter that would need the same code.

**The migration is one ordinary commit.** The options:

| Option | Result |
|---|---|
| Write the new header first, so that no old build ever sees new frames | Rejected on paper. A store without a marker is judged by the times of its header. After a crash between the header and the log, a copy would pass as the original. The header would also hide damage, and the acknowledged gaps of format 1 |
| Leave it to the next commit that the host needs | The version would depend on whether any state changes, and a copy of format 1 would lose its evidence unless the host recorded it in that commit |
| `Open` schedules a commit that holds the result of the detection (chosen) | Log, header and marker follow in the usual order. A crash before the header leaves an old store whose last commit holds the same result |

The test interrupts that commit at each of five points, for three layouts, on an original and on a copy.

**Delete the detection of rollbacks.** It found a backup that was restored in place after 770dcd6 had committed without moving the marker. No such build can
open format 3. For the one migration, the rollback step of fa62737 (delete the marker first) makes that backup a copy by the ordinary rule.

**A copy deletes its key.** It keeps each membership under its member ID, which is all that an export needs to attribute the records. The old design kept one
whole dormant identity, so a second copy had to choose between two, and the peer had to refuse slots elsewhere to stay revivable. Both rules are gone.
`/health/ready` still waits until the former member is replaced, because a rolling move depends on it.

**An unfinished restore of format 2 is a copy.** Such an identity was silent until its group confirmed it, and nothing confirms it now. The first idea was to
treat every acceptance that way, but one lasts for an hour, in which an upgrade would have cost a whole network its identities. Its counter starts to fall
only once the peer is confirmed, has caught up and has its new generation, so the counter alone tells the two apart.

## Result

The deletion removed 1,172 net lines of product code and 2,008 of tests (commits 502ca19, 0ae00b3 and 1a0369d). Two message kinds and two models went too.

| Check | Result |
|---|---|
| 64 real peers and a supervisor of each of d1df40b, 770dcd6 and fa62737, on tmpfs, stopped and started with this release | No record or identity lost, reads after 6 to 7 s. Each old program refuses a migrated directory. The last two name both datagram versions; d1df40b had no such error |
| 1,890 distinct stores that the recovery and restore tests of fa62737 wrote, with orders, reservations, acceptances and dormant identities | All open and run for a simulated minute, and leave no obsolete entry. Ten of them became fixtures |

## Limits

- A backup of d1df40b or 770dcd6 has no marker. If a tool overwrites the files in place, sets their times to the present and deletes the marker, nothing reveals it, as with a disk image.
- A directory of those builds counts as a copy after `chown -R`, until its first start with this release.

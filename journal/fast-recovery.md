# Lookups return within 15 s of the loss of a quorum

**Problem.** When 22 to 31 members died at once, lookups stopped for 28 s, and for 15 s more in a range of over 3.5 MB.

| Step | Before | Now | Change |
|---|--:|--:|---|
| All survivors probe | 14 s | 2 s | A client that lacks over f votes tells three members. They probe five of the missing, and pass the notice on. A notice of over f failures starts all probes at once |
| Their probes time out | 5 s | 5 s | None |
| The wait for a short pause to end | 5 s | 0.6 s | It counts from the member's own suspicions, not from the reports. It lasts up to 5 s while over three chosen candidates are silent, or they would get slots |
| The wait for returning members | Up to 15 s | None | It stays if the processor is busy, or a fifth of the candidates are silent too |
| Order, promises and takeover | 5 s | 5 s | Less pacing of the first stall report and of the requests for the order |

**Result.** Simulated: 400 peers, two groups of 64, production timing, round trips with a median of 80 ms, 1% loss, two lookups a second; 22, 26 or 31 crashes with eight seeds each.
Lookups returned after 11.6 to 15.3 s, with a median of 13.6 s. **Two of the 24 runs missed 15 s**, and five on an earlier build, by up to 1.2 s. In the slow runs that we traced there, the arbiter took about 2 s longer to decide, or the last of 33 survivors was late.

**Limits.**

- Survivors that withhold their records add the 5 s for which a takeover waits for them.
- In a storm, dead candidates, a weak arbiter and the wait for returning members add their times as before. That wait protects [machines with many peers](one-core-machines.md).
- While lookups run, a pause of 22 members can start a recovery if it lasts about 8 s. A colluder that knows when a pause begins lowers that to 5.6 s.

**Cost of false notices.** Clients can cause one probe a second at a member. Each colluder can make every member probe all others once in an epoch.

**A wrong turn.** A member that probed only the dead got no answer at all, took that for its own overload, and reported 18 s late. It now probes three running members too.

## Related known issues

| Issue | Decision |
|---|---|
| Newcomers restart during their copies | Fixed: they keep their partial votes. To `spec/partial.pml`, a restart that loses nothing is no step, and a disk image is a faulty member |
| `chown -R` without birth times | Fixed on Linux for ext4, XFS, Btrfs, F2FS and tmpfs, by file handles. Other handles may change with each mount |
| Few slow disks beside dead members | Not changed. If a successful read probe postponed the recovery, colluders that answer only that probe would stop lookups for as long |
| A restored peer waits out its probation | Not changed. We ended the probation while one group holds all peers, without effect: the dead members still count as registered |
| A majority needs a bridging member | Not tried. Signing a plan that 32 others have signed helps only if exactly one member bridges |

## On real processes

A model tester measured 19 s in a network of one group. The simulation had missed two waits, because it had two groups and many spare peers.

| Wait | Cause | Change | Gain by itself |
|---|---|---|---|
| 2 s before the supervisor's order | Its test for a partition always waited for the dead members | It decides after 0.5 s if enough have answered. Later answers could not change the result | Request to order: 2.0 s before (simulated), 0.3 to 0.5 s now (real) |
| 5 s in the takeover | A plan without enough candidates keeps dead members, and the survivors waited for their records | They wait for no member that a majority has reported | 15.5 and 14.7 s before, 11.4 and 9.6 s now (two seeds of 80 simulated peers) |

Real processes on tmpfs, with production timing, round trips of 80 ms, and a get and a put every 0.25 s. The times are those of the last failure, in one run each.

| Network | Killed | Gets, s | Puts, s | Build |
|---|--:|--:|--:|---|
| 140 peers, two groups | 26; about 27; 24 | 14; 14; 11 | 15; 15; 10 | With the first change, which an arbiter does not use |
| 100 peers, one group | 24; 31 | 10; **18** | 12; **18** | The same. The second run showed the wait in the takeover |
| 80 peers, one group | 26 | 12 | 12 | With both, beside other tests. The plan kept ten dead members |

A pause of 22 members for 5 s started no recovery. Of the 10 to 14 s, 8 pass before the first stall report, and that rule forbids under 5.6 s. The request takes 1 s, the arbiter's epoch 1 s, the promises 1 s,
and the takeover from 0.2 to 3 s, since it waits for the slowest survivor.

## The production promise check

It ran all 11 faults at 00ca741d, with 130 peers that saturated five cores. Every hot key was written and read again after 13 to 48 s, against a limit of 60, and none of 166,817 operations showed a lost write or a stale read. It still failed:

| Finding | Cause | State |
|---|---|---|
| 15 listings had one append under two ids | A sender with an old control record signed a second entry. The manual allowed that as a rare case, but several devices of one owner make it common | Fixed by "Never give one append a second id" |
| Two gets failed after 30 s with 41 votes, during a slow handoff | By reading: a retry competed with new reads for the window of a busy daemon | Not reproduced |

# Very slow disks turned a rotation into a recovery (U40)

**Found by** a model tester of storage. With every `fdatasync` taking 4 s, all members could answer reads, but the supervisor ordered a recovery, and reads failed for about 10 s.

**Cause.** Each vote waits for a commit. The timeouts of a round and of a stall grew with the load of the network and the processor, but not with that wait.

**Fix.** A member measures how long its latest statement waited for the disk, up to 30 s. It adds three such waits to a round, and eight to a stall. A lost quorum is reported as early as before.
The measurement is local, so colluders cannot raise it.

**Test.** `TestRotationOnVerySlowDisksNeedsNoRecovery` in `internal/node` failed with commits of 8 and 16 s.

**Cost.** A stall that colluders cause is reported later by eight times the disk's delay: 0.8 s at 100 ms.

## A slow minority

With between a third and a half of the disks slow, the other members were no quorum, but a majority that requested a recovery. Only the slow members knew the cause.

**Fix.** A member whose statement has waited over 1.25 s sends that time to the others. Each extends its timeouts by the longest time that more than f members have reported within 5 minutes, so colluders cannot raise it.

That passed on virtual time, and still failed on real processes with 12 s for each fsync: the first statement waited 47 s, and the stall was reported after 40. A wait that is still going on therefore counts too.

**Test.** `TestRotationBesideASlowMinorityOfDisksNeedsNoRecovery` failed on 6 of 6 seeds without either part, and passes on 12 of 12. With 5 slow disks among 11 real peers, a group of 9, and 5 or 12 s for each fsync,
4 of 4 runs had a recovery and failed gets before, and none of 4 after.

**Cost.** One new message, which 770dcd6 ignores: a datagram to each member for each slow statement.

**A regression**, which a model tester found by reading: a report counted for 5 minutes after its disk had recovered, and delayed the report of a real stall by up to 4 minutes. The first fast statement withdraws it. `TestDisksThatAreFastAgainDelayNoRecovery` fails without that.
The next model tester read that only the group of that statement heard of it. All groups of the peer do, at one more datagram for each of their members (`TestDiskThatIsFastAgainIsReportedToEveryGroupOfThePeer` failed before).

**Open.** Up to f slow disks beside dead or silent members can still cause a recovery (`TestFewSlowDisksBesideDeadMembersNeedNoRecovery`). Counting suspects as slow would end that, and was not built. Colluders that cost a quorum together with
dead members could then claim slow disks, and postpone the recovery by 4 minutes. That is worse than a needless recovery, which stops reads for about 10 s.

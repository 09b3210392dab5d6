# Very slow disks turned a rotation into a recovery (U40)

**Found by** a model tester of storage. With every `fdatasync` taking 4 s, all members could answer reads, but the supervisor ordered a recovery, and reads failed for about 10 s.

**Cause.** Each vote waits for a commit. The timeouts of a round and of a stall grew with the load of the network and the processor, but not with that wait.

**Fix.** A member measures how long its latest statement waited for the disk, up to 30 s. It adds three such waits to a round, and eight to a stall. A lost quorum is reported as early as before.
The measurement is local, so colluders cannot raise it.

**Test.** `TestRotationOnVerySlowDisksNeedsNoRecovery` in `internal/node` failed with commits of 8 and 16 s.

**Cost.** A stall that colluders cause is reported later by eight times the disk's delay: 0.8 s at 100 ms. If between a third and a half of the members have such disks, the others still request a recovery.

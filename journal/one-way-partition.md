# The unreachable minority got the range in a one-way partition (U3)

**Found by** a model tester of membership, on real processes.

**Symptom.** 29 to 31 members could send but not receive. The supervisor ordered their plan, the majority promised to it, and the range was lost when the minority left.

**Cause.** The minority's reports made every slot vacant for the majority too, which therefore had no plan. The minority's missing leases lowered the supervisor's threshold to their number.

**Fix.** [A minority gets no automatic order](minority-recovery.md), and [its reports do not count](shrinking-recovery.md) for the majority.

**Failed attempt.** With only those rules, the majority's first plan kept most of the minority, or it had none a minute later. Any datagram ends a suspicion that began in silence, and these members keep sending,
so the suspicions came and went. A member that accuses the local one among more than f others is now probed, and while there is one, only a reply clears any suspect. With that, the order came 35 to 45 s after the partition in 30 seeds. Suspecting it without a probe would make two healed sides accuse each other for ever.

**Test.** `TestOneWayPartitionLeavesTheRangeToTheMajority` requires a recovery within a minute that keeps the whole majority, also when one member was paused at first.

**Cost.** A colluder can have itself probed once per heartbeat by every member.

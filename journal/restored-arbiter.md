# A restored arbiter recovered no neighbour without the supervisor

**Found by** the production promise check with certified reads, in one run at 6d0f02f. A range stayed unavailable for the 150 s that were observed.

**A wrong guess.** A model developer first listed it as a failure of certified reads after a restart of all processes. The log shows another phase: the whole network had just been restored, and then 26 members and the supervisor were killed.

**Cause.** A recovered arbiter [orders nothing before its countersignature](rival-orders.md), and it took any higher generation for a recovery. A restore [also raises the generation](later-peer-after-restore.md).
The check lets the supervisor run for only a few seconds between the two faults, so the countersignature usually arrives, but not always.

The logs of that run are gone, and four shorter runs passed. With the supervisor left off, the check failed in the same way, and the arbiter's members refused for this reason. With the fix, that run served again after 28.5 s.

**Fix.** A restored configuration records the generation of its backup, and the arbiter compares that with its countersignature. The members and the supervisor return to one moment, so no reservation is lost.
Looking for a recovery step in the proof would not do, because a shortened proof can lack it.

**Tests.** `TestRestoredArbiterRecoversItsNeighbourWithoutTheSupervisor` fails without the fix. `TestRestoreDoesNotHideARecoveryThatLacksItsCountersignature` fails if every restored group may order.

**Cost.** A few bytes in a restored group's configuration. If an operator restores one group alone, which the manual does not offer, that group can forget a reservation as it forgets its own orders.

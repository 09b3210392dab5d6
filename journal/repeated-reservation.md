# A repeated reservation made a mixed arbiter exhaust its list

**Found by** a model developer on virtual time, in a new test of a recovered arbiter with two dead members and two that emulate 770dcd6, of seven.

**Symptom.** The group decided 33 unchanged epochs in two minutes, exhausted its candidate list, and refused writes.

**Cause.** A member stops asking for the epoch of a reservation after 20 s, because members of 770dcd6 do not vote for it. The supervisor repeats a renewal that lacks a majority every 5 s, with a new serial number, and each restarted that time.

**Fix.** A reservation of the same successor keeps the time of the one that it replaces.

**Test.** `TestMixedArbiterWithoutItsCountersignatureReplacesDeadMembers` failed before the fix.

**Cost.** If a repeated reservation reaches its majority only after those 20 s, the group decides it with its next epoch. The members are bound by it meanwhile.

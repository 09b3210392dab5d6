# A restarted supervisor signed no list for 12 hours in a ring with many slots for each peer (N44)

**Found by** a model tester of membership, on real processes.

**Symptom.** 8 peers held 16 groups. After a restart of the supervisor, it stayed `refilling`, and no group replaced its failed members.

**Cause.** More than 10 slots for each registered peer counted as proof of a partial registry, such as one of colluders alone.

**Fix.** That ratio counts only while the supervisor cannot reach most members of most groups. Otherwise the members that answer are a fair sample, and the existing rule waits until two thirds of them have registered.
We kept the ratio for a moved supervisor that only colluders answer, where the responses would show a complete registry.

**Cost.** None that we know.

**Test.** `TestRestartedSupervisorSignsListsForARingWithManySlotsForEachPeer` fails without the fix.

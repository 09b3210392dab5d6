# A test lost its supervisor's port (K41)

**Found by** CI, once, in `TestRestoredNetworkServesOnlyAfterAcceptBackup`.

**Cause.** The test took an ephemeral port, closed it, and started the supervisor there. Any socket of a parallel test could get that port in between. The command's tests did the same.

**Fix.** `freeport.FindAddress` chooses below the ephemeral range, as the supervisor's tests did. Two tests can still choose the same one of 10,000 ports within milliseconds.

**Test.** None: we did not reproduce the race.

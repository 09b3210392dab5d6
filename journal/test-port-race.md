# A test lost its supervisor's port (K41)

**Found by** CI, once, in `TestRestoredNetworkServesOnlyAfterAcceptBackup`.

**Cause.** The test took an ephemeral port, closed it, and started the supervisor there. Any socket of a parallel test could get that port in between. The command's tests did the same.

**Fix.** `freeport.FindAddress` chooses below the ephemeral range, as the supervisor's tests did. Two tests can still choose the same one of 10,000 ports within milliseconds.

That race was not reproduced, and has no test.

**A second cause, in the product.** CI later failed with "address already in use" when a test started its supervisor right after `Close`. By reading: one goroutine closes the socket to interrupt the read, and the loop's own
`Close` then returns at once, before the first has released the port. A restart in the same program could fail that way, or move a peer to another port. The loop waits for the first `Close`
(`TestRunReturnsOnlyAfterThePortIsReleased`), at no cost.

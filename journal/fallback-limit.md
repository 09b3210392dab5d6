# Reads failed above 50 a second whenever certificates could not answer (U37)

**Found by** four model testers, on real processes.

**Symptom.** A lookup of 1,000 records took 9.6 s and a quarter of it failed, in a healthy group that answered the same quorum reads in 1.3 s. Any reason
for missing certificates sufficed: steady writes, a restart of all peers, records near their expiry, or a clock adjustment.

**Cause.** A token bucket allowed each client 50 fallbacks a second, whatever the load. It was meant to keep fallbacks from sustaining an overload.

**Fix.** The bucket is gone. A fallback is a quorum read like any other, and the read windows limit it by the refusals and timeouts that they observe. The rules for observed overload stay: busy monitors,
and a saturated local processor. Busy monitors were remembered for the whole client, so one hot key restricted the fallback in all ranges; they count for their own range.

**Test.** `TestReadsFallBackToAQuorumUntilCertificatesReturn` had asserted the limit, and ignored the failures. It requires all 2,000 reads to succeed.

**Cost.** In a lapse, a group gets the load of quorum reads, which it has anyway in a network without certificates.

# The last public peer throttled itself to 8 kB/s

**Found by** model testers of the core and of NAT, on real processes. After four of five public peers had left, most lookups failed and nobody was replaced.

**Cause.** A peer measures its uplink with pings to three reachable references. It replaces a silent one only if it has another, and took the lost pings to those that had left for congestion.

**Fix.** A reference that misses eight pings in a row, while other datagrams arrive, is dropped, and the rate returns to its limit.

**Test.** `TestDepartedReferencesDoNotKeepTheRateLow`.

**Cost.** With fewer than three references, only the upload limit paces the peer, as it does after a start. A model tester asked whether a really congested uplink could stay in that state.
By reading it cannot: the next answered call to any reachable peer, such as a keepalive, supplies a reference.

Running peers had [a related failure](mutual-throttling.md).

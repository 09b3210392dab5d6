# A tunnelled datagram exceeded the minimum MTU of IPv6 (K37)

**Found by** the check behind kernel NAT.

**Symptom.** Between a gateway and a destination, a UDP payload had up to 1,240 bytes, where IPv6 guarantees 1,232. That concerns only networks whose bootstrap peers have no IPv4.

**Cause.** A full datagram has 1,232 bytes, and the envelope adds up to 8. A datagram is full if it has a long header beside cookies, as a retransmission does.

**Fix.** While a process has a stream to an IPv6 gateway in such a network, it sends narrow fragments and asks its peers for the same, as on a path that drops large datagrams. Build 770dcd6 honours that request.

**Wrong guess.** Smaller fragments seemed to need a new datagram version. But a fragment carries its count, and the receiver only joins them.

**Considered.** Eight bytes less in every datagram would change all networks, and two builds could then cut one reply differently under the same digest and count.

**Test.** `TestGatewayKeepsToTheMinimumMTUOfIPv6` sends every size around a full datagram, in both directions and through a relay, and sees 1,240 bytes without the fix. It replaces an expected failure that handed
the tunnel a full datagram, which the transport does not do on such a path. Its first form passed without the fix, because no request was retransmitted.

**Cost.** Such a process needs about twice the datagrams for messages over 550 bytes.

**Limits.** A tunnelled process of 770dcd6 still sends full datagrams. So can a new one, for those that it had sealed in the 2 s before its first stream opened.

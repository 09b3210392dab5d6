# A tunnelled datagram exceeds the minimum MTU of IPv6 (K37)

The check behind kernel NAT found it. A full datagram has 1,232 bytes, and a gateway adds its envelope. Gateways use UDP over IPv6 only in a network whose bootstrap peers have no IPv4.

It stays open. A model developer considered smaller fragments, but both ends compute the number of fragments from their size, so that needs a new datagram version.
Test: `TestKnownBugGatewayExceedsTheMinimumMTUOfIPv6`.

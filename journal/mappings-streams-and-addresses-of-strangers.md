# Strangers withdrew addresses, filled gateways and named loopback ports (N35)

**Found by** a model tester of the network layer, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| One byte from each of 500 ports made a peer with a forwarded port withdraw its address | Every datagram took a mapping | A malformed one takes none. Each source has 8, and all share 160 more. A caller beyond its share withdraws nothing |
| Five addresses held all 128 streams of each bootstrap peer | A full gateway evicted only idle streams | It otherwise evicts from the source that has the most, as a relay does |
| Members published `127.0.0.1:PORT`, and clients sent there | Nothing checked the scope of a member's addresses | The transport drops a contact's loopback or private addresses, unless the network file names such a host |

**Considered.** The tester proposed to check the scope at registration. Members also publish addresses and relays inside their groups and in hints, so only the sender sees all of them.

**Cost.** Of the callers behind one carrier address, those beyond 168 reach a peer with a forwarded port through its relay: all 500 of the test are answered within 2 s.
A network whose peers publish private addresses needs one private supervisor or bootstrap address in its file. About 40 addresses, or spoofed ones, can still make such a peer withdraw its address. It then works through its relays.

**Tests.** `TestStrayDatagramsWithdrawNoAddress`, `TestAllCallersBehindOneCarrierAddressReachAPeerWithAForwardedPort`, `TestFewAddressesCannotHoldAllStreamsOfAGateway` and
`TestPublishedLocalAddressesOfAPublicNetworkGetNoDatagram` fail without the fixes. `TestServerLimitsStreams` required that one host keeps half of a full gateway. It now requires that it keeps one stream, like every other source.

# Dial orders isolated a home peer and stopped registrations (N25, N26)

**Found by** a model tester of the network layer, on real processes.

**Symptom.** 600 orders, sent once through a relay, filled the mapping table of a peer behind NAT. It then made the named ports all four of its gateways, and lost 39 to 83% of its reads.
The named address got 3.9 times the bytes that were sent. 15 Mbit/s of orders with random IDs stopped all registrations, and took the supervisor from 24 MB to 1 GB.

**Causes.** The handler had no limit at all, although each order derives keys, caches a link and opens a mapping. The zero address of a relayed order passed the scope check.
Two dial-backs stayed below three times a lone order, but not one of 24 in a datagram. And any destination of any datagram could become a gateway.

**Fix.**

- Each source gets 40 orders and 10 dial requests a second, with bursts of 512 and 256. Unverified addresses have their own buckets, and together the rate of four sources.
- `rpc.Request.Credit` is three times the request's share of its datagram. It decides whether an order gets two dial-backs, one or none, and whether a dial request is passed on.
- Relayed orders are refused. So are all orders at a peer that publishes no address. Behind NAT, others can open 124 mappings in five minutes together, and then 9 for each source.
- The transport records which addresses the process called by its own choice. Only those, the bootstrap peers and the supervisors are dialled as gateways.

**Considered.** The tester proposed to require a verified sender. An observer's order is usually its first contact with the dialer, so that would add a round trip to each check, and older
observers do not repeat an order. It would not have limited a verified sender either. Gateways among proven members only would need a search of all routes for each datagram.

**What failed.** The first version did not charge a dial-back to an address that still had a mapping. A stranger could then keep its old mappings open, and add new ones without end.

**Cost.** Beyond 256 simultaneous dial requests from one carrier address to one observer, a check is inconclusive and repeats a second later. The peer uses its relays meanwhile. No format changed.

**Tests.** These fail without the fix: `TestDialMessagesAmplifyAtMostThreeTimes`, `TestRelayedDialOrderIsRefused`, `TestDialOrdersOfOneAddressAreLimitedAndLeaveOthersServed`,
`TestDialOrdersCreateFewMappingsBehindNAT` and `TestAddressesThatOthersNameBecomeNoGateways`. `TestHouseholdsBehindOneCarrierAddressAllGetDialBacks` is the honest load.
Under the tester's flood, all five new peers now register, and the supervisor stays at 44 MB and 0.1 cores.

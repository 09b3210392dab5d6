# Peers on routed private addresses were unreachable after the fix of N35

**Found by** a model tester of that fix, on real processes.

**Symptom.** With a supervisor at 100.64.0.2 or at a public address, and peers at routed 10.x addresses, every read failed after the upgrade from 078f0318.

**Cause.** Only the network file decided whether private addresses are used, and 100.64.0.0/10 counted as public there.

**Fix.** Any host of the file that is not public allows them. So does evidence that a stranger cannot forge: the peer's declared address, the address at which a supervisor
sees it, or a verified group in which more members than the fault limit have a private address. Loopback addresses still need a loopback host in the file.

**Rejected.** The tester proposed to allow them if the process has a private address on an interface. Every client behind NAT has one, so N35 would return for its home network.

**Limit.** If the file names only public hosts, and no group has that many private members, clients and public peers reach those members only through public relays.

**Tests.** `TestPeersOnRoutedPrivateAddressesServeBesideAPublicSupervisor` and `TestNetworkFileDecidesTheScopeOfPublishedAddresses`.

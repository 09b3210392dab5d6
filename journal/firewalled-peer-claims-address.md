# Restarted firewalled peers claimed to be public (U26)

**Found by** a model tester of histories.

**Symptom.** After a rolling restart of a group with 38 firewalled members, new clients could neither read nor write.

**Cause.** A restarted member contacts its whole group, so in a small network nobody can dial it back. It had forgotten the earlier result, and published its address untested.

**Fix.** A peer whose stored configurations list it without an address claims one only after a dial-back. That needs no new state, so it also covers the restart that upgrades from 770dcd6.

**Second trigger.** A model tester of the fix restarted all peers at once. The routers kept the old mappings, which both sides had forgotten, so dial-backs arrived. Such a peer therefore counts none in its first
6 minutes: `TestRestartedRelayedMemberIgnoresDialBacksThroughOldMappings`. That left 7 to 10 of 20 false claims, at peers without a slot, so the store also records whether the peer has
relays: `TestRestartedRelayedPeerWithoutASlotClaimsNoAddress`. A peer that has moved to a public address stays relayed for those 6 minutes and until its next check.

**Considered.** Preferring relays whenever nobody can dial would turn every public peer of a small network into a relayed one during a rolling restart, until none was left to relay.

**Tests.** `TestRestartedFirewalledMemberKeepsItsRelays` and `TestRestartedRelayedMemberClaimsNoAddress`.

**Cost.** In a network of one group, a member whose firewall was opened stays relayed until its next [dial-back from a new port](dial-back-from-a-new-port.md).

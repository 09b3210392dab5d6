# Restarted firewalled peers claimed to be public (U26)

**Found by** a model tester of histories.

**Symptom.** After a rolling restart of a group with 38 firewalled members, new clients could neither read nor write.

**Cause.** A restarted member contacts its whole group, so in a small network nobody can dial it back. It had forgotten the earlier result, and published its address untested.

**Fix.** A peer whose stored configurations list it without an address claims one only after a dial-back. That needs no new state, so it also covers the restart that upgrades from 770dcd6.

**Second trigger.** A model tester of the fix restarted all peers at once. The routers kept the old mappings, which both sides had forgotten, so dial-backs arrived. Such a peer therefore counts none in its first
6 minutes: `TestRestartedRelayedMemberIgnoresDialBacksThroughOldMappings`. A peer without a slot does not know that it was relayed, and can still be misled until its next check, up to 30 minutes later.

**Considered.** Preferring relays whenever nobody can dial would turn every public peer of a small network into a relayed one during a rolling restart, until none was left to relay.

**Tests.** `TestRestartedFirewalledMemberKeepsItsRelays` and `TestRestartedRelayedMemberClaimsNoAddress`.

**Cost.** In a network of one group, a member whose firewall was opened stays relayed until a new peer can dial it, or it gets `--public-address`.

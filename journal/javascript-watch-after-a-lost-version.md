# A JavaScript watch stays unavailable after a lost version

**Found by** a model tester of clients, on real processes. A watch had delivered an unsaved version, whose only holder left. After a restart of its peer it yielded "unavailable" and nothing more, while `get` returned the saved value.

**Cause.** A watch delivers versions in order, so it drops the lower one. The restarted peer has forgotten the higher one.

**Open; no fix was built.** Delivering the lower version breaks that order. Repeating the higher one would vouch for a state that no peer follows: the watch would miss its expiry, and any later write with a lower sequence, as after a restore that undoes a reopening.
A new watch, or a write of the name, ends the outage.

**Test.** "is expected to leave a watch unavailable if its peer returns with a lower version" in clients/js/test/client.test.js asserts that the correct check fails.

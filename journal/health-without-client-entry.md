# Health said `ok` while no client could reach a group

**Found by** two model testers, as leads: a new network whose group gave new clients "0 usable votes", and public peers that all restart as relayed. A model developer reproduced the second on virtual time.

**Cause.** The supervisor probes members at their registered addresses and through their registered relays. A client has only the configuration, and needs a monitor that answers at its address there.

**Fix.** If no monitor has answered at that address in one probe, the next asks one first, and passes only with such an answer. If a probe of all members finds none, the range is `unavailable`, and the status names the remedy.

**Test.** `TestGroupWithoutAPublicMemberIsUnavailable`. Without the fix, health stayed `ok` for 20 minutes in its setup.

**Cost.** In the test with 8,192 groups, in which 6 monitors of each fail, probes rise from 1,598 to 1,916 requests per second.

**What remains.** A firewall passes the supervisor, because members contact it, and keeps clients out (`TestHealthShowsThatFirewallsKeepNewClientsOut`). Only a probe from a second address would show that, and the supervisor has one.

Peers that all restart as relayed get [a dial-back from a new port](dial-back-from-a-new-port.md).

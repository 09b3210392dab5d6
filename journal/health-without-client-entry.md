# Health said `ok` while no client could reach a group

**Found by** two model testers, as leads: a new network whose group gave new clients "0 usable votes", and public peers that all restart as relayed. A model developer reproduced the second on virtual time.

**Cause.** The supervisor probes members at their registered addresses and through their registered relays. A client has only the configuration, and needs a monitor that answers at its address there.

**Fix.** If no monitor has answered at that address in one probe, the next asks one first, and passes only with such an answer. If a probe of all members finds none, the range is `unavailable`, and the status names the remedy.

**Test.** `TestGroupWithoutAPublicMemberIsUnavailable`. Without the fix, health stayed `ok` for 20 minutes in its setup.

**Cost.** In the test with 8,192 groups, in which 6 monitors of each fail, probes rise from 1,598 to 1,916 requests per second.

**Firewalls** pass the supervisor, because members contact it, and keep clients out. So with each probe it also pings a monitor with another key, from a socket that it replaces in each heartbeat (`entrycheck.go`).
A fixed second port would not do, since the replies keep a firewall open. It asks the monitor that answered last, and all only after a failure. Two failures while the group serves make the range `unavailable`. That changes only the report, and no decision.
`TestHealthShowsThatFirewallsKeepNewClientsOut` fails without it. With real peers behind kernel firewalls and a heartbeat of 2 s, health stayed `ok` for the 60 s observed before, and changed after 9 s with the check (one run each).
It costs one ping per group and heartbeat, and a stateless firewall at the supervisor must pass the replies.

**What remains.** A firewall that ignores ports passes those pings too (`TestHealthShowsThatFirewallsPassOnlyKnownIPAddresses`). Only a second IP address would show that, and the supervisor has one.

Peers that all restart as relayed get [a dial-back from a new port](dial-back-from-a-new-port.md).

# J22: a command behind a firewall sealed a healthy range

**Found** by a model tester, on real processes and in simulation. With `--members-gone`, the members learned of the reset from the supervisor, and served nothing until the command could reach them.

**Cause.** The supervisor was asked whether it reaches the members only after the signature.

**Fix.** For each range without a quorum in the survey, the supervisor first pings its own record of the group. The command signs nothing while it misses more of those members than could collude. Anyone may ask, so the request names no address, and the supervisor pings at most four groups a second.

**Cost.** 1 s for every 8 lost groups. With the usual timeout it was 5 s.

**Left open.** A firewall that passes pings and drops only large datagrams, or one that begins after the check, still leaves the range sealed until a rerun. It loses nothing.

**Tests.** `TestCommandBehindAFirewallSealsNoServingRange`. Two existing tests of the later check now raise their firewall at the signature.

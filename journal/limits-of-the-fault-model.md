# Which lost writes are outside the fault model

**Problem.** The list of known issues mixed bugs with faults that no protocol can tolerate. A model's triage placed some rows outside the brief's fault model. We checked each argument,
because calling a bug an assumption is the cheapest way to hide it. A row is outside if an honest run has the same observations and needs the opposite decision.

| Row | Argument | What we tried against it | Result |
|---|---|---|---|
| 22 members run from disk images or collude | With the write's holders stopped, they equal a group after a power cut that preceded the write, which must serve | A counter that peers remember needs a running witness, and catch-up already merges such a witness. A hardware counter is missing on many desktops, and a virtual machine restores it too | Holds: **Disks** |
| An attacker cuts off candidates | It equals their departure, and needs control of links between honest peers | Colluders do control some links: they are about a sixth of the relays. A peer has four, chosen in random order, so all collude for 0.08% of the hidden peers at their start. Relays that never leave raise that to about 0.5% (computed) | Holds: **Links**. It stops holding if relays become fewer or are chosen by speed |
| An attacker cuts off three chosen members for each list | The same | Three floods of home links are cheap | [Fixed](vacancy-queues.md) |
| 33 members collude or have wrong clocks | That is a faulty majority | Honest clocks can be wrong together, and erasure is permanent. The supervisor's time could be a second condition, but then no value is erased while it is down. Only values with a lifetime are affected | Holds: **Clocks** |
| An old quorum has not heard of a reset | It sees the same as in a supervisor outage, in which it must answer | Writes need no such assumption, so the fence stays | Holds for reads: **Reset** |
| Writes from after a backup return | Anyone may publish a signed record again | Deleting them would destroy acknowledged writes | A restore gives a lower bound |
| Paused certified reads | | | [Deleted](certified-reads-removed.md) |

The tests of the first, second and fourth rows were expected failures, which claim a bug. They now assert what happens beyond the limit, with the same faults. The one of disk images also shows that the limit itself is safe.

Two rows are inside the model and have no fix, so they stay known issues. A recovery from 33 cannot tell 12 lying members from a write that never happened. And only the supervisor admits peers,
so a range cannot outlast its last list: of 512 members and candidates, each honest and still running with probability 0.95 × 0.85^hours, fewer than 33 are left with probability 1e-7 after 12 hours, 0.3% after 14 and 27% after 16.

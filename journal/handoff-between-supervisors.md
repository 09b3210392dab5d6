# The six open seeds, and a reset that colluders blocked

Six of 2,000 campaign seeds [failed at 12735e89](checks-after-shared-rounds.md), and seed 60 of the full-size test had been pinned as an expected failure. We applied each fix to that commit, where all six now pass or end in a listed issue.
Our guess that they shared the cause of seed 60 was wrong for all of them.

| Seed | Cause | Change | Test |
|---|---|---|---|
| 4000065, 4000930, and 5000130 at f3dd496 | The last range stalled in the epoch that hands its orders from one supervisor to another. Nobody could order that recovery, although both ran | The first stores the plan and permits it, and the second orders it | `TestHandoffBetweenTwoSupervisorsIsRecoveredByBoth` |
| The same | Most such handoffs were needless. A supervisor took over from one that could not sign lists, as every one is just after the genesis | It asks whether the other can *order*: a working disk, and contact to peers | `TestGenesisOnSlowLinksChangesNoOrderer` |
| 4001791 | A survivor had a new address, and all its relays were dead. The survey of a reset used no supervisor as a relay, and the other steps did so only for members behind NAT | Every step does, for every member, and at once for a silent one. A model tester showed that the last of five relays often gets no turn | `TestResetFindsSurvivorsThatOnlyTheSupervisorReaches` |
| 4001689 | The command had added a stalled neighbour, whose successor then had one member. It rightly refused a rollback of a range that was not named, but gave no next step | The error names the prefix to add, and the campaign's operator adds it | `TestRangeThatIsNotNamedLosesNothing` |
| 4000858 | The campaign saw convergence while an order was on its way, so its operator had left when that successor lacked a majority | It waits for the order. The seed ends in that [known issue](successor-without-majority.md) | |
| 4001580 | The check expected a sync for an expired blob | It does not | |

## Two supervisors

`spec/named_orderer.pml` already covered the rule: a plan is ordered once every named party has accepted it. The design of [several supervisors](several-supervisors.md) had left the case out because the first one is normally down.
The old one goes first, because it is the one that may hold an earlier order, and can repeat that. If the second holds a conflicting order, the range still needs a reset.

## Colluders that answer a ping and supply nothing

A rollback waits while over 11 members answer and have not supplied their records. Seed 60 had two such colluders of seven, which corresponds to over 11 of 64.

| Option | Verdict |
|---|---|
| Tolerate 21 | Rejected. 21 colluders beside 12 honest members look exactly like 33 honest ones, of which the command cannot read 21. That majority would lose writes |
| Refuse only if 33 members answer | Rejected. It ends seed 60, but not the case above, and gives up 12 to 21 honest survivors behind a firewall |
| Tolerate those that answer for 15 minutes | Rejected. An uplink that fails under load does the same |
| The operator blocks them, as the error advised | Impossible for a member behind relays |
| `--members-faulty` | Chosen. No protocol can tell the two cases apart, so the default refuses, and the operator asserts which it is. Above 21 the flag has no effect |

## What remains of the coordinator's size

It has 4,700 lines, against a budget of 3,000. We deleted its second sampler, since the race of the shards is exact for one registry too, and the cursor of its summaries: about 110 lines with those of `admission`.
We read the rest for mechanisms that the redesigns had made unnecessary, and did not switch them off one by one. Each of the large ones keeps a documented promise:

| Mechanism | Lines | Its deletion would cost |
|---|--:|---|
| Health probes, advice, the check of firewalls, clocks, status | 750 | `pollen ring status`. `pollen probe` shows an outage, but not its cause or the next step |
| Several supervisors and shards | 600 | Over 600,000 peers, and writes without one machine |
| Confirmation by members, anchors | 180 | A stolen key's revocation from a backup |
| Refill, responders, saved leases | 250 | Fair samples after a restart or a move |
| Former candidates | 90 | The fault limit of a closed network in a partition |

The loader's probe from the supervisor looks redundant now that the supervisor relays. It is not: witnesses could answer the command directly while its link to the supervisor fails.

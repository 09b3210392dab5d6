# Attacks on several supervisors, repair and address hints

The tester is a model that wrote none of this code. It read the code behind each promise, and then staged the weakest step on real processes in a network namespace (tmpfs, three shared cores, one run each).
Two clients wrote counters and read each other's names, with timeouts of 2 s. Its own checker demanded that no read be older than a write that was saved before it began, and rejected each history once one read was corrupted.

## What broke

| Finding | How it showed | Fix and test |
|---|---|---|
| **A revoked key became a supervisor again.** Each supervisor has its own network file, which no process rewrites | `remove-supervisor` and `retire` on one machine, then `network update --bootstrap` on another. The command read the newer update only to outrank it. It would drop an added supervisor in the same way | An edit first applies the update that the supervisor has received, and refuses a hand-edited outdated file. `TestEditOfAnOutdatedCopyKeepsTheChangesOfOtherMachines` |
| **A replaced group saved a write.** `spec/fence.pml` gives an added supervisor an empty store, but one that is added again keeps its own, and does not relearn | Remove it, reset with `--members-gone` on one machine, add it on another. Cut off with the returning old members, it granted leases, and a write was saved after 1.7 s | An edit also applies the received resets, so the new file has them. The same run then saved nothing in 25 s. The same test |
| A reset demanded a supervisor that had been removed on another machine | It ended safely, but advised the removal | The loader fetches the update and asks again. `TestResetWithAnOutdatedFileNeedsNoRemovedSupervisor` |
| Eight dead peers [stalled](transport-stalls.md) a process (simulated) | They are overdue after the running ones have answered. The next lost datagram cost 3.1 s | **Open**, see below. `TestKnownBugDeadPeersDelayTheNextRetransmission` |
| A stall never ended if only relays worked (simulated) | A stalled process takes no relay, so it got no timely answer | **Open**, see below. `TestKnownBugStallLastsWhileOnlyRelaysWork` |

Refusing every outdated file was the simpler fix for the first, but leaves no way forward if the newest is lost. A machine without a supervisor's directory still cannot know that its file is outdated.

Counting a call only if nothing has answered in time since its start fixes the dead peers; the commit "Keep dead peers from stalling a process" has that. We took it out again, because it makes
`TestPeersOfANetworkWithoutSparesMoveOneByOne` fail with four peers. That test fails on 5 of 30 seeds without the change and on 4 with it, so the fault lies elsewhere: on the traced seed, the next peer
left a group of three while the fourth had no slot, and a lookup took 5 s. Fix that first.
The same commit ends a stall by starting one call in 10 s at a relay. That is out too: with it, `TestKnownBugPlanWithOmissionsWaitsForAReadyMajority` no longer shows its bug, and we did not trace why.

## What held

| Trial | Result |
|---|---|
| Three supervisors, a group of 16, local timing. The signer is killed, paused, erased, or restored from an old copy, while three members and all spares die | No write or read failed. New peers had a slot after 7 to 13 s, and after 25 s without a fault |
| The first is removed, its key retired, and it is added again. The other two are then killed | No write or read failed in 4,358 operations, including the row above |
| Five partitions of a group of 16, with supervisors on both sides. Two have bridging members, and in three the supervisors change sides every 9 s | One recovery, no fork, and no stale read in 2,054 operations |
| `--members-gone` while one of three is down | Refused before it signs |
| The old members return beside a copied or erased supervisor with an outdated file | They save nothing until it has relearned, and then do, as [documented](../docs/guarantees.md#when-the-old-members-are-gone). The backup procedure led to such a file, and now says to copy the newest to every supervisor |
| A group of 64, production timing: 22, 22, 31, 26 and 22 members pause for 5 s under lookups | No recovery |
| 24 of them are killed | Lookups failed for 19 s, **above the target of 15 s** |
| Of 16 members, five miss 20 or 300 writes, five get older files, and the six holders are paused | The five stayed `catching_up`, the others took new identities, and every read was unavailable or right. Every skipped or yielding copy is followed by a merge, which alone permits a vote |
| Five servers with one bootstrap peer and no flags, and four peers behind stateful firewalls. Servers move, swap addresses and get firewalls, the client reaches only the bootstrap peer, and that dies | 6 of 2,786 operations failed. The supervisor reported `unavailable` while its clients were served through unconfirmed addresses |
| `--metrics-listen`, with 13 paths, three methods and the token; `pollen probe` | Only metrics and health; both ranges measured |
| 64 directories of fa62737, upgraded by the changelog | All 275 records, blobs, deletions and revocations, and all identities. Reads after 4.7 s |

**Slow, and not traced:** where members reach each other only through relays, writes stay fast but reads do not. With two bridging members, 22 of 76 reads timed out and 5 of 270 writes.

**Not tried on real processes:** address translation, false hints, disk images, more than three supervisors, and storms. Disk images of newcomers now give partial votes without a catch-up.
By reading, that adds no stale read: at most 21 members miss a write, so one of the 22 complete voters has it, and an image becomes complete only through a catch-up.

## Review of changed tests

| Change | Verdict |
|---|---|
| `full_restart.toml`: writes 30 s after the supervisor's return, instead of during its outage | As prescribed. The share, faults, load, seed and lookup limits are unchanged. No lookup limit covers the added minute |
| The injection tactic pays with complete writes | **Weaker.** The payment is real, but it also keeps its former upload of about 18 kB/s, which does not limit an attacker with fast links. Partial writes fall 12.6 times by construction. [Figures](write-debt.md) hold only at equal upload |
| `TestFewReachableMembersCarryTheLoadOfTheirGroup` | **Weaker.** Its NATs became punchable, and the symmetric case, which still fails, lost its expected failure. That must be restored beside it |
| `TestLeasesAndRegistrationsBackOffOnSlowOrSilentLinks`: 0.4 requests a second | Looser for a calm network, which had 0.25. It still fails without the backoff, by a factor of 13 |
| `TestMembersStopStoringThePartialWritesOfAMemberThatDoesNoWork`: a quarter of the members, not half | Not in the list of changes. Its limit is stricter, but it no longer covers writes to half of a group |
| The small networks of `nat`: 12 helpers instead of 3, and servers need not be reachable | Weaker by design, since untested claims are gone. `TestServersOfANewNetworkConfirmEachOther` and the trial above cover it |
| `TestRestoredNewcomerGivesNoPartialVote` | Follows the changed rule. No test restores a newcomer from a disk image |
| The campaign's excuses with several supervisors | The same with one. With several, a partition from any supervisor excuses, which is wider than from the signer |
| The race of two external signers in `httpapi`; the sweep before an old disk | Stricter, and correct: a fault still excuses nothing before it |
| Mutants run until the expected violation; the overload test slows the core until its mutant collapses | As strict for the product, which must pass on a core that is at least as slow. The mutant may now need up to twice the slowdown |
| The others in the coordinator, `node`, `group`, `lookup`, `loader` and `replica` | As strict or stricter. The mocks of `portmap` were not reviewed |

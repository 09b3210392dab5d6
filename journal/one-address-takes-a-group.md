# One address took the majority of a group (N24)

**Found by** a model tester of the network layer, on real processes.

**Symptom.** Beside 80 other addresses, one host with 100 ordinary peers held 37 of 64 slots after 15 lists.

**Cause.** Weights only ordered a sample, which was then filled to 448 peers. Once the small addresses were used up, the rest came from the largest. An address also kept its full weight while it held slots, whereas a member's own address supplied no candidate.

**Fix** (`admission/quota.go`). In a public network, which the network file decides, an address gets one slot of a group.

- A member counts against the address from which it was listed, even if it moves, deregisters or ignores the supervisor.
- A subnet over its cap acts as 32 addresses.
- The former candidates of a short list obey the same quota.
- Only a group that this cannot fill gets more: an equal share of its slots for each address, and one more. The members' addresses count towards that share, so a partition does not raise it. From 7 slots on, it is within the fault limit.

A group grows only with further addresses, so a full one needs 64.

## The model

`go test -v -run ShareOfTheSlots ./internal/testnet/placement` runs the product's registry, quota and planner for 300 lists, with 4% of the honest peers replaced for each. The attacker never leaves, and has many peers on each address.
The last column is an attacker whose members ignore the supervisor. "Before" is the same model without the quota.

| Honest addresses | Attacker | Weight | Slots before | Slots now | Most slots | With hidden members |
|--:|---|--:|--:|--:|--:|--:|
| 10 | One address | 9.1% | 91.0% | 9.1% | 1 of 11 | 16.6% |
| 40 | 5% of the addresses | 4.8% | 78.5% | 4.8% | 2 of 42 | 9.0% |
| 63 | 5% of the addresses | 4.5% | 65.7% | 4.7% | 3 of 64 | 7.4% |
| 80 | One address | 1.2% | 59.0% | 1.2% | 1 of 64 | 1.3% |
| 80 | One subnet | 28.6% | 62.5% | 30.5% | 26 of 64 | 31.3% |
| 120 | One address | 0.8% | 36.5% | 0.8% | 1 of 64 | 0.9% |
| 120 | 5% of the addresses | 4.8% | 31.0% | 5.1% | 6 of 64 | 5.6% |
| 250 | 5% of the addresses | 4.9% | 9.7% | 5.7% | 8 of 64 | 5.5% |
| 500 | One subnet | 6.0% | 11.4% | 7.7% | 9 of 64 | 7.4% |
| 1,000 | 5% of the addresses | 4.9% | 7.5% | 6.8% | 12 of 64 | 6.6% |

The factor of about 1.3 in larger networks is that of perfect uptime, which the guarantees already state.

## What failed, and what we rejected

| Option | Result |
|---|---|
| One peer of each address in a sample, as the tester suggested | On paper: each list offers another identity, so one address beside 64 others settles at about 7 slots |
| Count only members that answer | On paper: a member falls silent until the next identity is listed |
| Never a second peer of an address | On paper: a household with a new identity could not replace its old one, and an existing full group on few addresses would never replace anybody |
| Only count a subnet's peers, up to 32 | Built. A subnet with 6.0% of the weight held 11.5% of the slots, because its 256 addresses are never used up, and the others are. Now 7.7% |
| Put addresses into lists and configurations, and let members enforce the quota | Exact, but a new format and derivation, and it would publish every peer's address |

Our first version looked a new member up only in the latest list. One that had joined from the list before, and had moved, freed its address (`TestMemberFromAReplacedListCountsAgainstItsListedAddress`).

**Cost.** A public network on few addresses has smaller groups than before, and the peers of one address take turns. While a short list omits peers, the supervisor draws once in each heartbeat, and discards the sample unless it is better.
Sample requests and replies between supervisors have one more field. The shards of a supervisor of the last release are not limited until it is upgraded.

**Limits.** The members' addresses are in memory. A colluder that has hidden its address when a supervisor restarts or takes over gains one further slot until its term ends. [Substitutes](substitutes.md) changed that. A closed network has no quota.

**Rerun** on real processes, once: the address held at most 1 slot in 29 lists, and all records were readable once it was off.

**Tests.** All of `coordinator/sources_test.go`, which also has 30 households behind one address and a restart of all peers. All but `TestFullGroupOnFewAddressesReplacesItsMembers` fail without the fix.

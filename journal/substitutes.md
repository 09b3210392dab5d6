# A peer beyond its quota replaces one named member (N24, issue 50)

**Found by** model testers of the [spares](quota-starves-groups.md), the first and third case on real processes.

| Symptom | Cause |
|---|---|
| 29 of 32 single addresses left beside five servers with seven peers each. The range stopped with 18 members, and 078f0318 keeps it | The share counted the addresses of dead members, which stayed members because of that share |
| Beside two large servers, one address whose members ignored the supervisor collected 24 of 64 slots | An address got a spare for each of its silent members, and a spare could take any vacancy |
| A group stayed at 47 members beside 21 idle peers of one carrier address | The first cause |

**The common cause.** The supervisor had to guess whether a silent member was dead. One guess starves a group, and the other feeds an attacker. The group knows, because a majority reports each vacancy.

**Fix** (`admission/substitutes.go`). The supervisor no longer guesses. A peer beyond its share is a *substitute*: the list names one silent member, and the planner gives it that member's vacant slot or none.

- An address can always substitute its own members, which never adds a slot. The budget for hidden members is deleted.
- While fewer than 49 of 64 peers would run, and a majority of the members answers the supervisor, the other silent members get substitutes too, in equal shares and up to the fault limit for each address.
- The members of the largest addresses are named first. So a member that hides uses up a substitute, and gains nothing.

Substitutes therefore bring colluders to at most 49 slots minus the running honest members. A partition that leaves a majority adds at most 16. We chose 49 because 5% of the addresses of a small network hold up to 5 slots.

Writing that down showed one more way: after a restart, the supervisor had forgotten the addresses of hidden members, and one address reached 8 of 22 slots. It now stores the addresses of all members.

## What we rejected

All on paper.

| Option | Why not |
|---|---|
| Divide twice the slots among the running addresses only | Three servers beside 17 homes get 7 slots each, and the group stops with 38 members |
| Leave out the members that a quorum has reported, which was the lead | A colluder lets itself be reported, and returns once the list is signed. It also needs the reports at the supervisor |
| Ordinary spares up to 49 running peers | Two addresses fall silent in turn. A list that is signed before the supervisor learns of an epoch also doubles the gain |
| Fill all vacancies, up to the fault limit for each address | One address of 45 holds 20 slots, and any two capture the group |
| Count members with an unknown address against every address | After a takeover, 15 dead homes would stop three servers with 10 slots each, without any attacker |

**Cost.** A list with substitutes has a new field, so 078f0318 cannot open a data directory that holds one. Other lists keep their encoding.
In a network with under 128 addresses, the supervisor challenges up to 24 peers of an address for a list, where it took about 5.

**Limits.** Up to 15 slots stay vacant, so the third case now keeps 49 members, not 64. A group needs three addresses to keep its quorum, because two would each exceed the fault limit.
A supervisor that takes over, or starts from a backup, does not know the addresses of hidden members. A sequence of partitions, each with a majority of the last group, looks like a migration, and several addresses together can then pass the fault limit.

**Rerun** on real processes. The first case stayed readable in both runs, the first of them through a recovery. In one run with 64 slots, 61 addresses left beside three servers, and the sampled number of running members stayed at 46 or more.
The address of N24 held at most 1 slot in 29 lists.

**Tests.** `TestServersReplaceManyDepartedAddresses`, `TestOneAddressRestoresTheQuorumOfAMajorityWithinTheFaultLimit` and `TestAddressThatHidesItsMembersGainsNoSlotsFromRestartsOfTheSupervisor` fail without the fix.
`admission/quota_test.go` has the attacks above, and the former expected failure of the second case. All 46 results of the placement model are unchanged.
Still open: `TestKnownBugSlotsStayVacantBesideTheIdlePeersOfOneAddress` and `TestKnownBugAddressThatHidesItsMembersGainsSlotsFromARestoredSupervisor`.
The repeated partitions are `TestKnownBugRepeatedPartitionsLetSeveralAddressesPassTheFaultLimit`: after three, three addresses hold 27 of 64 slots.

## What a model tester then found on real processes

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a move to three servers, a group of 32 kept 25 members, and the loss of one server lost the majority | Substitutes stopped at the margin, which is one slot short of that | With at most three running addresses, each gets up to the fault limit. No two of them can then both be faulty within any assumption | `TestGroupOnThreeServersKeepsAMajorityAfterTheLossOfOne` |
| After a takeover among six supervisors, an address whose peers all answered held 9 of 22 slots | The new signer did not know the addresses of members in other shards | It asks the suppliers for them with each sample. Taking them from the sample itself passed a unit test, and failed the rerun: a sample has only some peers of an address | `TestAddressGainsNoSlotsFromATakeoverAmongShardedSupervisors` |
| An address hid its only member, and held 8 of 22 slots after a restart of the supervisor | Only addresses with several slots were stored | All are stored, which adds about 40 bytes for each member to each saved configuration of a public network | `TestAddressOfASingleMemberIsStored` |

Each test fails without its fix. We did not raise the margin for all groups: one more substitute lets colluders with 5 slots reach 22 in a partition.

## Open: a fourth address

A model tester repeated the move to three servers with a group of 22, in which one single address stayed. The group kept 17 members (6, 5, 5 and 1) beside 12 idle peers. The loss of one server left 11, with no automatic recovery.

**Cause.** With four running addresses, substitutes stop at the margin, which does not cover the largest server at that size. A group of 64 kept exactly its majority of 33 in the same move, in a test of the quota alone.

**Why it stays open.** We considered two rules, and built neither. A limit of four addresses only moves the case to five. A target that covers the loss of the largest address lists further substitutes whenever a few addresses are large,
and colluders on one side of a partition can be those addresses. We found no rule that gives the servers a slot and colluders none.

**Test.** `TestKnownBugLossOfOneOfThreeServersBesideAFourthAddressLosesTheMajority`.

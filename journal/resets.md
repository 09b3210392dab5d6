# Resets replace reopenings and accepted backups

## The problem

Eleven known ways to lose a write or to stop a range came from one cause. A reopening or a restore took effect because the supervisor
remembered it, and outranked the old group because a clock was ahead. Each repair (dismissals, watermarks, restore permits, eras by the
week) added a rule for one more way in which the supervisor forgets or a clock is wrong. Neither operation could move a range with its records.

A reset is a fact that the root key signs and that every process keeps for ever. A configuration is valid only if no later reset shares a key with it.
The supervisor only samples and countersigns. We began with a design whose single-group model held, and changed it in five places.

## What changed, and why

| First design | Problem | Built |
|---|---|---|
| The resets are a field of the network update | A reset signs the supervisor's keys too, so one from an outdated file reinstates a revoked key. A process refuses an update that lacks one of its resets, so a conflict blocks a revocation. Clients must not pass keys on, but should pass resets on | A list with its own root signature, in the same file and message. Stored updates keep their signatures |
| Only a retired or promised member names a successor | A successor answers reads once it has a checkpoint, before anyone retires. 43 frozen members counted as a complete source, and their ready successor then gave a stale read (`WEAK_FROZEN_MEMBER_NAMES_NOTHING`). The first model had no such reads | A frozen member names it too. The loader seals the closure of everything named |
| A later reset finds an earlier one's group through the supervisor | A supervisor that has lost its store does not know whether that group has opened (`WEAK_NO_COMMIT`) | A commit at the sealed members precedes the opening, as in the second phase of Paxos |
| The loader signs each first configuration and each batch | The transport already authenticates the sender | The loader key is the loader's transport identity. Only Open is signed, so that one proposer can convince the others |
| Heartbeats, queries, votes and registration replies carry the length of the list | Four message types to change, and others left out | The transport puts the count before every payload, once it is not zero: 2 bytes |

We also considered these, without building them:

- **A set of separately signed resets, merged by union.** It has no conflicts. But a reset with a slow clock, signed from an outdated file, would open and
  then be displaced by the group that it was to replace (`WEAK_ADOPT_BY_NUMBER`). A reported conflict is safer.
- **Committing when the group starts.** It saves a step. But a loading group that dies would then count as a source without a quorum, although it has never served.
- **The hash of the first configurations in the list.** It needs no loader state. But a later loader cannot prove that a group which it cannot find has never run.
- **Loading through forwarders.** It would cut the loader's upload from 64 copies to a few. A forwarder can claim any client, and members would take its records without a quota.

## What failed on the way

- The first version of `reset.pml` took 19.9 million states. A sealed member that supplies nothing is like one that takes no step, and without that state it takes 4.2 million.
- We expected a mutant that releases the records while the range is loading to lose a write. It holds: a member that has released them does not count, so the range only
  becomes unavailable. A test covers that instead.
- The loader ignored loading routes, since they are no source. With another test seed, all members of a committed first configuration had rotated out, nobody
  could name its successors, and the count was zero. Loading routes now count once their reset is named.
- A loader whose clock was ahead was refused without a reason, because only the side with the higher number sent its list. A conflicting offer now gets the other list back.
- A merge gives a range the reset number of its sibling. The members of a replaced group could have used that to sign themselves valid again. A proof step may not cross a reset of its own range.
- A peer can be sealed in a range and be a member of its loading group. A checkpoint there discards records that most members lack, which at that time are all the old ones.
  The keys of a sealed membership are never discarded.
- The round of a promise held the generation in its upper half. With 64 bits that drops the reset number, so one bit says that the number has risen. Two resets of the
  sibling during one stalled merge can delay its recovery by a few plans.
- We built a gate that kept a restarted member from voting for up to 2 s, while it asks others for resets (e992c9f). No test failed without it. Members that restart
  together give their first vote after 5.4 s anyway (simulated, groups of 1, 4 and 10), because restarted sources count only after a grace period. We removed the gate.
- Of 17 mutants of the code, 6 survived the first tests. Old members that were sampled into the new group supplied the missing records when it caught up, so the tests
  now check the sources too.

## Spreading

Dismissals are gone, and the supervisor calls no old member. A group that returns from a partition stops at its next contact with an informed process: after 0.25 s in the
simulation with a supervisor, and after 4 s without one. The latter first took over 10 minutes, because in a ring of one group its members knew only each other. They now
also ask the candidates of their list. The bound is the retry interval of a registration, a third of a lease, where dismissals took 10 s. The write fence covers that time
for a group that was interrupted.

## Costs

After a reset, a reference to a configuration of that range takes 8 more bytes, in each query and vote. A counter would take 4 more, but two resets from one file would
then share a number. The list is limited to 40 KiB, about 950 resets of one range, so that it fits one message beside the largest update.

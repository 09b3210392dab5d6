# Faults of resets and exports

A model tester that had written none of this code read it against the manual, and staged the faults that it suggested, starting at 9a26439. No find is in the sealing or the
fence. The serious ones share a cause: the loader took "did not answer" for "gone" without asking why.

## An outage of the operator's link discarded serving ranges

**Find** (by reading; staged on virtual time). With `--members-gone --discard-records`, the loader discarded a range if its last attempt reached no member. That attempt came after the
fence's wait, which all ranges share, so a range that a long run starts later got one heartbeat. Two ranges with all 10 members running ended as `discarded` after a partition of the
operator's machine. A rollback was thought safe, because its commit asks the members again. It is not if the supervisor has lost its store and so names no member: on real processes,
peers that started on their own directories while the command waited for a sample were all rolled back to the archive.

| Option | Verdict |
|---|---|
| Require an answer of the supervisor before the last attempt | The command usually runs on the supervisor's machine, so that shows nothing |
| Never discard a range whose members answered the survey | A resumed run has no survey, and it does not cover the rollback |
| Require a sample before the last attempt | Chosen. The supervisor challenges a whole group of peers for it, and has refilled its registry. The draft is dropped |

**Cost.** One more sample for each range without a quorum. The real-process case took 87.3 s before and after, and now ends as `complete`.

**Left open.** A rerun that has a saved draft skips the sample, which the supervisor would refuse. A loader that reaches the supervisor but no peer still passes. So does the only
group of a closed network, whose sample may be one local peer. The next section replaces this fix.

## Silence counts only beside witnesses

A second model staged the three open ways, and two more: a firewall against only the members, and an uplink that works for the sample and fails again for the seal or the export.
Each lost the range on virtual time. The sample had shown that *some* link worked at *another* time.

**The rule.** Before a rollback or a discard, the loader and the supervisor each ping the old members and a fresh sample, the witnesses, at once. Both must reach a majority of a group's
worth of witnesses, and neither may reach members that could have prevented the loss. A member that was sealed but not read counts as reached. Otherwise the attempt is repeated, for 15 minutes.

| Option | Verdict |
|---|---|
| The new group's members as witnesses | A saved draft can be days old, and a discard has no group yet. A fresh sample serves both |
| Only the supervisor probes | A loader that reaches no peer would discard what a few survivors could have supplied |
| The supervisor repeats the search for sealed members | It would follow successors too. But members accept a seal only from a loader, and a ping needs no change in them |
| The witnesses probe the members | It would cover a supervisor that is cut off with a whole group's worth of peers. It needs a request that makes peers call others, and a vote on their answers. Not built |
| Separate requests for witnesses and members | A retransmission could move one of them into another interval |
| Any member that answers only a ping blocks the loss | One colluder could block a repair for ever. Up to 11 get one more attempt: a majority of 33 that runs still exceeds that if the loader has read under 22 |
| The same check for 22 to 42 survivors | They lose no write, and colluders could block the most common repair |
| A majority of the sample | In a closed network the sample may be one local peer. The old group's size counts too |

**Cost.** Two probes of up to 5 s for each lost group. A closed network that has really lost most of its peers looks exactly like the outage, so the operator must start peers, which may be empty,
until a majority of the old size runs. A test that restored 3 directories of 10 into 3 peers contradicted the rule. It now requires the refusal, and then the same restore with 3 more peers.

Real processes on tmpfs, with groups of 7, 60 records, `--members-gone --discard-records`, and a packet filter for 75 s. One run each:

| Filter | Records readable, before | Now |
|---|--:|--:|
| Between the command and all 24 peers | 0 | 60 |
| Between six peers of a closed network, and the seventh with the supervisor and the command | 0 | 60 |

My first filter for the firewall matched by address, missed the command's packets, and so passed with both builds. The second matches by port.
The manual's move took 75 s and its restore 52 s, with local timing. 200 campaign seeds, with 40 rollbacks, had no failure.

**Left open.** A command behind a firewall still seals the range, which then serves nothing until it or a rerun reaches the members. A partition that leaves the supervisor and the command
with enough peers for a new group passes for a loss.

## A ring in which all groups have stalled

In a variant of the campaign that stalls every group, two seeds had waited for a ready supervisor without end. The campaign's own supervisor did not know that request, and refused it as
"not the loader". 0c3f2b7 had fixed that; undoing it brings the loop back in seed 93. With it, 200 seeds of the variant (155 such stalls) had no failure. The product's supervisor was not at fault:
a new test stalls four groups of four, and a reset of one range repairs all, with a running, a restarted or an empty supervisor.

## Members with a conflicting list counted as gone

**Find** (virtual time). Two operators sign at once; one list reaches the peers first, and the other the supervisor. The members refuse the seal, so the loader saw "0 of 10 members answer",
and discarded or advised to discard. A rerun did not end the conflict: it asks the members of valid routes for their lists, and there were none. Four races on real processes had ended
well, because there the supervisor and the peers took the same list.

**Fix.** A range without a quorum fails once any member has sent a conflicting list. The loader saves that list, and the rerun signs the union. Doing so in the same run would make two
commands replace each other in turn. A colluder can cause one such failure for each conflicting list that the root key has really signed.

## One colluder blocked a reset of survivors

**Find** (virtual time). Without a quorum, a read waits for every member that answers, and any new record counted as progress. A member that lists one unacceptable record, and signs another
every 5 s, kept the range sealed for the whole hour of the test. Colluders never leave, so they are among the survivors of nearly every group.

| Option | Verdict |
|---|---|
| A minimum rate | An honest member may upload 8 KB/s, and a collection holds 1 GiB. That is a day and a half |
| End 20 s after 22 members are merged | 21 newcomers and one colluder that claims an empty store would cut off the members that hold the range |
| End 5 minutes after that | Chosen. The test's reset takes 11 minutes, for two reads. The result names the number of members that were really merged |

**Not fixed.** Below 22 merged members, such a colluder looks like the only survivor that holds the range, and cutting that one off loses records for good. It is a known issue. In both cases
the invented records are loaded.

## Smaller finds

| Find | Cause | Fix |
|---|---|---|
| A restore failed after four resets, again at each rerun (campaign seed 910091) | A returning peer named a group from before two merges. The loader took that for a ring that had split, and began a round that chose the same prefix | It tests the partition that the next round would use |
| A reset of `*` loaded a group of one peer despite `min_group_size` | The only group could have any size | It has the minimum of a handoff |
| `--archive ""`, as from an unset variable, and an archive of other ranges were ignored | | Both are errors before anything is signed |
| Two concatenated archives of one size passed for the first | The manifest did not have to end at the trailer | It has to |

The second model read the fixes of these three sections, and found no fault in them. One gap remains: a supervisor that knows no earlier group cannot tell that it had reached `min_group_size`.
A restore of `*` may then load a smaller group, though the witnesses show that a majority of the archived size has just run.

## What held

Real processes on tmpfs, with local timing. The checker tests freshness, the order of puts and compare-and-swap, and rejected four corrupted copies of each record. A watch ran throughout, and ended current.

| Run | Resets | Operations | Violations |
|---|--:|--:|--:|
| Four groups of 7; the command killed up to three times, and its state deleted in half of the cases | 18 | 8,759 | 0 |
| The same with two groups of 64 | 9 | 1,208 | 0 |
| Two groups of 10; members, the supervisor or the command killed, paused, cut off, copied or erased at a step | 12 | 7,648 | 0 |
| The supervisor's key revoked between a kill and the rerun | 5 | 2,800 | 0 |

A group of 16 that was paused, and ran briefly or in a partition during the wait of a discard, saved no write that was lost (three offsets). The move, the restore and the repair worked as the manual
describes them. On virtual time, groups of 4, 7 and 16 saved all 2,880 writes in 4 hours without the supervisor, with crashes, restarts and pauses of single peers.
In 40 seeds of a reset at a random moment around a recovery from 6 of 10 members, two of which colluded, no saved write was lost.

After the fixes, at d9e65c9, 12 more resets under faults (7,496 operations) and 500 campaign seeds from 770001 had no failure. One run is unexplained: the command read all 16 members
of a group that the script had meant to cut off, and kept their records. Three repetitions with packet counters showed no leak in the filter.

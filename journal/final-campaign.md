# 10,000 seeds on the final product

All runs are simulated. The [report](../reports/campaign.txt) is of 269db075. Two seeds failed, and 29 met the listed bug of a successor without a majority.
1,559 left the assumptions, and 11 of those broke an invariant there. Three of the 11 lost a write or a promise: two groups of 4 had two faulty members, and one reset had a single honest source.

Before it, 5,700 seeds from 6000001 ran on five successive builds, and none failed. We took that for a sign that the 10,000 would pass. They did not, and the product was frozen by then.
So each failure has an expected failure that replays its seed. A change of the trace can hide such a bug, and the test then needs a script of the faults below.

## Seed 7006760: a young group shrinks below its colluder

A ring of 5 peers, one of them a colluder, was growing towards groups of 10. Before any newcomer had a slot, the power failed, a member was restored from files, most spares lost their disks, and a partition divided the group.
A supervisor signed a list in that partition. After it had ended, a recovery left 4 members. 3 s later the group removed the slot of a running member by the same list, although 11 peers ran. Three members tolerate no colluder.

`min_group_size` protects only a group that has reached it, so this is the [shrink in a partition](shrink-in-a-partition.md), a few seconds after its end. Why the running member still counted as failed was not traced.
With that check disabled, the run went on for 5 minutes through 12 more recoveries, never grew, and did not complete its audit. The monitor found no lost write or wrong answer, but nothing prevents one in that state.

| Option, on paper | Cost |
|---|---|
| A group below `min_group_size` never shrinks | A new public network whose first peers leave would stop |
| Remove a slot only by a list that is newer than the latest recovery | Dead slots stay until the next list |

## Seed 7008564: a reset takes 12 minutes

A group of 7 with two colluders lost two honest members during a handoff, and the operator reset it. Each of the five reads of its records took one to two minutes.
The first new group had not decided its opening after the loader's 60 s, so the loader replaced it with a second reset. That group opened after 40 s. Why the openings were slow was not traced.

This is an outage. With a longer limit than the campaign's 10 minutes, the reset ends 12 minutes after its start, and the audit passes.

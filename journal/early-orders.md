# An order that transfers no records

## Problem

With [one orderer](named-orderer.md), adjacent stalled ranges return in turn. An order was an epoch of the arbiter, valid once 43 members were ready in it. An arbiter that had just
been recovered therefore first finished its copies, which takes minutes. The target was 15 s from one range to the next, and no incomplete member may count towards a checkpoint.

## Options

Only the last was built. The others failed on paper.

| Option | Verdict |
|---|---|
| The arbiter's own recovery plan carries the order | Both groups stall at once, so the request comes too late for the plan, and waiting for it delays the first range |
| A quorum signs one order each, without an agreement | If the votes split, nobody can tell whether one had a quorum, so the group could never safely decide again |
| Partial voters decide the epoch, and delay only their freeze | A decided successor shows everywhere that its predecessor was active. The stalled configuration, which is the source of the copies, would be dropped (`WEAK_PRECOMMIT_BEFORE_ACTIVATION`) |
| An epoch that inherits partial readiness | It changes the checkpoint, the joint acknowledgements and the lifecycle at once |
| Run the ordinary agreement, but sign the order in place of the precommit | Chosen, in 4383394. The lock fixes the successor, and no proof of it exists until the group is active |

A second recovery of the arbiter must not lose such an order. Its 33 promises include an honest one of the 43 signers, who refuses a plan without the order. Planners take the
order from their lock. `spec/early_order.pml` holds for three rounds, and six mutants fail. One shows that signatures of different rounds must not be combined.

This changed [the inheritance of orders](inherited-order.md): a recovery that is proven is now a source too, because it can carry an order that no predecessor has in its configuration.

## Result

Simulated: 256 peers in four groups of 64, 12 MB in each range, round trips of 80 ms, 1% loss, and 41% of the peers crash at once. The supervisor runs, and orders only the last range. The other build is 7cc4f51.
A range counts as returned once 22 members of its recovery are ready. These are single runs.

| Seed | Stalled ranges | Seconds between returns, before | With early orders | Successful lookups in 400 s, before | With early orders |
|---|--:|---|---|--:|--:|
| 2 | 4 | 148, 136, 5 | 6.9, 7.0, 7.2 | 54% | 91% |
| 3 | 3 | 117, 125 | 4.4, 6.8 | 76% | 91% |

The 5 s are those of a range whose candidates had finished their copies while it waited. No run lost a write or served an old one.

The campaign hardly ever stalls adjacent ranges. A throwaway variant stalled all groups and held back the ready statements of their recoveries. Its 160 seeds had 188 recoveries and 46 early orders, and no fork.

## Costs and limits

- The copies of all ranges now run at once. In seed 2 the first range was active after 142 s, and before after 122 s.
- A recovered group gives one early order. A second recovery of its neighbour waits for the copies. So does any order of a group that has replaced over 32 members from one list.
- Without the supervisor, each proof holds the arbiter's, about 11 kB by our estimate. Nesting used to be impossible beyond one level, so the decoder's depth limit was never reached. A proof now stops at 12 levels, and a
  member replaces an order by a shorter one.

## What a model tester measured later

These are simulated, and single runs. It also found that [the order could be lost](forgotten-orders.md).

| Fault | Result |
|---|---|
| 15 adjacent groups of 7 stall without the supervisor | 12 return, 2 to 13 s apart, and the rest within 10 s of the supervisor's return |
| The same with groups of 64, after two epochs in that outage | **Only 3 return,** not the ten that we had estimated. Each level adds 17 kB. By reading, the third is active at once, and an active group starts no epoch above 56 KiB. With the supervisor, the next ones follow 3 to 7 s apart |
| In the first 5 s of an arbiter's recovery, its newcomers crash, restart or are cut off, or all members restart | All 40 cases recover within 102 s, and keep every write. In three, an order for a slow copy came too late |
| Three of seven crash at 12 points each of a split to length 8 and a merge to 7 | All recover, and name the expected orderer |

Letting an order exceed the 56 KiB would double the chain at most (computed), and use up the room for the arbiter's own recovery. So the limit stays, as a known issue.

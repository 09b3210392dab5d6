# Races between recovery and resizing

## Problem

[Reconfiguration](reconfiguration.md) left two races open, and a special case. A merge could outrank the recovery of its upper half, whose
members then dropped their records. A half ignored a late order for its parent, so its arbiter would never recover it.

## A merge that outranks a recovery

| Option | Verdict |
|---|---|
| A merge counts only with a ready quorum | Routers, the supervisor and the record of dropped configurations would each need the rule |
| The older half raises its generation in an ordinary epoch | That decision can be hidden, and then outranks a recovery in the same way |
| It reserves the generation, and recoveries go above the reservation | Chosen. It costs one epoch when the generations differ, and replaces two guesses in the plan |

`spec/merge_generation.pml` has a counterexample without the reservation of either half, so the lower half needs one too.

## A late order

| Option | Verdict |
|---|---|
| An order is dead once its handoff is active | Wrong, although the code said so: members that have not seen the activation can still prove it |
| Retired members never promise | That would make it true, but a handoff with 33 to 42 retirements could then never be recovered |
| Promises for each half of an order | Every member would hold several promises in one configuration |
| An order binds until one half has provably moved on | Chosen; `spec/void_order.pml` |

## What a random search found

The campaign has one recovery in ten seeds. We ran a throwaway search on virtual time that pauses three of seven members, withholds one kind of
statement, or delays requests, at most splits and merges. Nine seeds in ten had a recovery. No seed lost a record, and each failure left a range stalled until the end of its run:

| Seeds stuck | Cause | Fix |
|---|---|---|
| 2 of 300 | A promise did not replace one to a void order of the same generation | Its round includes the epoch |
| 4 of 241 | A plan named a decided epoch, which the members dropped when an earlier recovery was proven | Leave it out |
| 2 of 270 | The same for an unproven order and a merge. The supervisor also repeated an order that the group had passed | Leave out whatever a proven configuration overrules |
| 1 of 180, on a later build | A lower half postponed its merge after a slow handoff, although the upper half was frozen | Not a race: such a merge must not wait |

After the third fix, 670 other seeds converged. Our wrong guess was that the second row was a special case. A plan must follow the same rule as dropping a membership.

# One rule for votes

**Problem.** A model review found that permission to acknowledge a write was written three times, with different terms: for ordinary and partial votes, for a member that stores
without voting, and for joint acknowledgements. Each called a predicate that started timers. Loading would have added a term to each. The stage of a membership was an enum
beside five flags, which its events had to keep consistent, and no test of these rules ran without a whole network.

**Options.**

| Option | Result |
|---|---|
| `Step(event)` that returns effects, as in package `agreement` | Rejected. The rest of the package is level-triggered, and no event here has an effect of its own |
| Derive everything from the views on each call | No second copy of any fact, but "replaced" is not monotonic there: a later promise changes the set of replacements |
| A set of events that only grows, with the stage as a function of it (chosen) | The order of events cannot matter, and the set has 512 values |

`GetVotePermission` takes that set and seven conditions, and returns the kinds of vote for reads and for writes. A test checks eight invariants on all 65,536 inputs in under 0.1 s.

**What the single rule showed.** The loader's handler had been a fourth rule, which refused the partial voters of a loading group that was recovered. It now follows the
ordinary one. A state of its own for sealing was built first, and removed: a sealed membership stops like a dropped one, and only its saved state remains.

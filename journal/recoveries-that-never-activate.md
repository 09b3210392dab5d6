# Seven recoveries in a row did not activate

**Found by** the campaign, with seed 72109 at e0e4160; the other 2,499 seeds from 70001 passed. It is not traced, and has no scripted test. A seed's trace changes with any commit.

A single group of 4, with one colluder and 10% loss, stalled in partitions, and a peer left. The campaign's scripted operator ordered a recovery. Seven successors were ordered, and the range had not converged 10 minutes after the faults.
No answer was wrong. It may be a state of [K4](successor-without-majority.md) that the campaign does not recognize, or the limit of [the chain of recoveries](recovery-chain.md).

# Ranges that never converged in the campaign

All runs are simulated. A seed's trace changes with almost any commit, so each cause was found with the failing build.

## An upload rate that kept itself low

In seed 394 at 35b1725, a range froze at 54 s and had not converged at 660 s. The first guess was stall detection, and it was wrong.
About nine in ten comparisons with five honest members timed out on a network without loss, because those members sent at the minimum of 8 kB/s, of 1 MB/s allowed.
Of the 1,915 congestion probes that counted as lost after the faults, 1,348 had never left the sender's own queue.

| Change, applied from 60 s so that the trace until then is the same | Converged at |
|---|---|
| None | Never |
| No rate adaptation (a bound, not an option) | 145 s |
| A probe that stayed in the local queue is no loss, and raises the rate (chosen) | 170 s |

Reading the load signal changes it, so logging it made the seed take another trace.

## An ordered successor without a majority

In seed 9674, a group of 7 had four honest survivors, but an earlier order named a successor with only three. Seven recoveries in a row
waited for a fourth source there. Nobody had promised to that order, so skipping it looked possible. It is not safe: the survivors see
the same as if the dead members and two others had activated it and saved writes, and one of those two now lied.
The guarantee now names ordered successors, and the campaign applies its majority rule to them. That also excuses seed 1209, in which
a member of the ordered successor ran from a backup.

# A degraded half took its healthy sibling down

**Found by** campaign seed 701155 at fa62737. In a ring with groups of four, `01*` had one dead member and one colluder. With the colluder it had a quorum, and yielded to a merge. The colluder then
withheld the checkpoint and its state. Each of six recoveries covered both halves and needed the state of three members of `01*`, so `00*`, which had lost nobody, never served again.

**Cause.** From the release until the merged configuration is active, the halves share their fate. A member proposed a resize only with few *vacancies*, and dropped even that condition when its list had no candidates.
A vacancy needs a majority of reports, which colluders can withhold.

**Test.** `TestHalfWithoutAnHonestMajorityDoesNotStopItsSiblingByAMerge` scripts it with groups of seven, once for each half. Both cases were run on fa62737 first, and ended with the sibling unavailable after three or four recoveries.

| Option | Result |
|---|---|
| Recover the healthy half alone | Its arbiter is the other half, so nobody can order that. One order for two successors would need new cases in four models. Not built |
| Let the successor serve the keys of each predecessor that it has taken over | Readiness for each key in every vote, and no help if the lost half cannot even promise. Not built |
| Freeze the lower half only once it holds the upper half's checkpoint | Activation still needs the upper half's retirement. Not built |
| **Yield only while neither half has over 10 suspects** | 54 running members include 33 honest ones, which is all that a recovery needs. Both cases pass |

The upper half tests its own suspects before it votes, unless it is locked. It already asked whether the lower half serves, and that answer now makes the same test. This restricts when a
merge starts and changes no quorum, so the models are unchanged.

**Cost.** A former member uses the same question before it deletes a range, so it keeps its copy while the current group has over 10 suspects.

**What remains.** A half that loses its honest majority in the seconds between the release and the activation stops both. That is the assumption that each configuration of a handoff keeps one.

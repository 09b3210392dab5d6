# T27: the storm's upload test passed or failed by chance

After the fixes of lost data, `TestKnownBugStormMoreThanDoublesTheUpload` failed with a mean ratio of 3.53, against its bound of 3.5. We compared the builds on more seeds (simulated, 128 peers).

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | Mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 078f0318 | 4.12 | 3.19 | 2.32 | 3.55 | 3.56 | 4.29 | 3.28 | 3.59 | 3.45 | 4.50 | 3.24 | 3.55 |
| With the fixes | 3.77 | 3.54 | 3.27 | 2.96 | 2.20 | 2.92 | 3.04 | 3.11 | 3.31 | 3.48 | 3.33 | 3.18 |

So nothing has regressed. The release was above the bound, and passed through its seed 3. Copies are three quarters of the storm's bytes, and the seed decides how many fall inside the window.
Three seeds have a standard error of about 0.3, which is the whole margin.

The test now takes the mean of seeds 1 to 8, with the same scenario, window and bound. That costs about 18 more processor minutes. The bug itself is still open.

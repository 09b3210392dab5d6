# A certified read fell back after the promised 2 s (K32)

`peak_and_storm` with 500 processes had a p99 of 2,750 ms in its storm, with certified reads. A client that had a certified answer in the last minute started its quorum read only after 2.5 s.
A model developer confirmed that on virtual time: with silent servers, such a read took 2.52 s.

**Fix.** Such a client races a quorum read after 1.2 s, unless it or the range is loaded, and at most once a second. The read takes 1.22 s (`TestWarmClientFallsBackInTimeFromSilentServers`).

**Failed attempt.** Lowering the 2.5 s to 1.2 s also passed that test, but that timer narrows the read windows and is not rate-limited. In six congested minutes of `congested_uplinks`
(simulated, 300 peers, seed 1, about 24,000 operations), the failures were:

| Build | Failed operations |
|---|--:|
| Before | 51 |
| Fallback after 1.2 s | 214 |
| Race after 1.2 s | 13 |

**Cost.** Up to one more quorum read a second from a client whose certified reads are slow. The run with 500 processes was not repeated, so that this timer caused its p99 remains an inference.

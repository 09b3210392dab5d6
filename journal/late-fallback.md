# A certified read falls back after the promised 2 s (K32)

`peak_and_storm` with 500 processes had a p99 of 2,750 ms in its storm, with certified reads. A client that had a certified answer in the last minute starts its quorum read only after 2.5 s.
A model developer confirmed that on virtual time: with silent servers, such a read takes 2.52 s. Test: `TestKnownBugWarmClientFallsBackTooLateFromSilentServers`.

It stays open. An earlier fallback would add quorum reads to a group that is slow from load, and was not tried. The run was not repeated or traced, so that this timer caused its p99 remains an inference.

# Signature schemes and time checks that we did not build

Both questions were studied on d1df40b, before [certified reads](certified-reads.md) were built.

## Signatures

A reader that has never met a group must verify its certificate from one reply. Sizes are computed, and times measured on a busy AMD EPYC machine.

| Scheme | Result |
|---|---|
| BLS with 48-byte signatures | Chosen: a reply of 2.8 kB, and 0.36 ms of CPU time for each peer and second in a prototype |
| BLS with 48-byte keys | Our first assumption. It saves 0.3 kB of the reply, but certification takes 0.77 ms |
| 43 Ed25519 signatures | The least CPU time, but a reply of 6.2 kB, and 11 kB without the supervisor |
| Half-aggregated Ed25519 | 4.9 kB, and we found no maintained Go library |
| MuSig2 | One silent signer aborts a round, and 95% of the signer sets contain a colluder |
| Threshold BLS | Key generation in every epoch costs 0.42 kB for each peer and second, to save 0.25 |
| BLS keys in the configuration | The reader would fetch 8.5 kB of proof and keys, more than a quorum read costs. Hence the headers |

## Time

The first draft had the supervisor publish a timeline. Its verification found ten safety counterexamples in that draft. In the first, the supervisor pauses
for 0.67 s after a long outage, a member that has not renewed signs an expiry time that is too late, and a reader returns an old version. Origins replaced it, because the supervisor
then states only lower bounds, which a pause cannot falsify. A random search of 30 million histories found no violation with them.

A reader that has paused unnoticed still needs others to check its time. The figures are computed, for a guess of a million such pauses a year.

| Check | Datagrams per lookup | Stale reads a year |
|---|--:|--:|
| 7 of 16 witnesses (chosen) | 27 | 8 |
| 4 of 7 | 21 | 120 |
| 2 of 4 | 17 | 5,200 |
| None | 9 | 220,000 |
| Reuse a check for 5 s | 20 | 88,000 |
| A time for each group | About 100 | 8 |
| One witness run by the operator, with the 16 as a backup | 11 | At most 8 |

The last is the only large saving that is safe. It was left out because it is a second, central mechanism.

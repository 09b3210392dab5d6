# The format of a forwarded vote

## Problem

A client must know that 43 votes from an untrusted forwarder are authentic and fresh. In a large ring nearly every pair of client and member is a first contact, so a MAC needs 86 key agreements
for each lookup, and no cache helps. Signatures need none, but are larger, and the forwarder's upload limit is 1 Mbit/s.

## Options

Both were built behind the interface of package `voteauth`. Times are from one AMD EPYC core. The rented one-core machines take 2.6 times as long.

| | 4-byte tags (chosen, a6dc9ba9) | Half-aggregated Ed25519 over a Merkle root (6dba2f93) |
|---|--:|--:|
| Cryptography of all peers for a read, in rounds of 1; 4; 16 reads, ms (`BenchmarkRead`) | 2.9; 3.1; 3.4 | 2.2; 1.2; 1.0 |
| Of this in the client, ms | 1.5 | 0.75 |
| Bytes for each read in a query; in a reply | 32; 4 | 12; 64 for the round |
| Proof, kB | 0.2 | 1.5, in two datagrams |
| An invalid vote | Found after the read, from its disclosed secret | Found by the leader in the round |
| Added risk | Guessing | None |

**From these figures we recommended signatures, and were wrong.** They assumed one copy of the proof. To keep colluding entries out of the p99, a result passes through three entries, which makes five copies.
The first version of shared rounds gave the following with each format:

| | Tags | Signatures |
|---|--:|--:|
| Simulated, `scale reference.toml --rate 10`, one seed: datagrams; kB per lookup | 141; 19.9 | 151; 28.8 |
| The same with 50 peers on each core | 100; 18.0 | 122; 27.9 |
| Real, no hold, seed 1: µs; datagrams; kB per peer-second | 3,730; 25.1; 3.0 | 4,150; 30.9; 5.4 |
| Real, longest hold, seed 1 | 2,450; 9.5; 1.8 | 2,720; 16.5; 4.2 |
| The same, seed 2 | 2,840; 11.6; 2.0 | 2,760; 14.9; 3.7 |

The real runs had 128 processes on one core, two groups, tmpfs, no colluders, and 0.2 lookups per peer-second for 30 s. Each read has a new key, so a small ring hides no key agreement. We fixed the reported utilization:
in the first runs the hold followed it, and both formats settled near 40% of the core. The simulator charges nothing for cryptography.

The processor times are equal within the noise. The extra datagrams cost what the signatures save, and the proofs probably fill the leader's uplink, which splits its rounds. On a small machine a datagram is dearer still.
With one entry, signatures took 3,600 and 2,860 µs against 2,860 and 3,220, and p99 rose from about 0.65 to over 1 s in both formats (colluders, free hold, two seeds).

## Cheaper tags

| Change | Its own effect |
|---|---|
| X25519 by an Edwards multiplication | 34 instead of 42 µs and more for an agreement; 8% of a peer in a large ring |
| One hash instead of HKDF, and keyed BLAKE2s instead of HMAC | 2.9 to 3.4 instead of 3.4 to 3.6 ms for a read, and 42 instead of 242 kB of allocations |

Key agreement is still the largest single consumer: 556 of 2,900 µs per peer-second under shared rounds.

| Not built | Reason |
|---|---|
| BLS | 0.8 ms for each signature |
| A Schnorr multisignature with prepared nonces | One lost reply spoils the round |
| One multiplication by the sum of the members' keys | The tags would be linear, so a forwarder could convert them to another vote |
| A reader key that the client reuses | It saves the client's half for groups that it has read before, and nothing in a login. Disclosure would have to wait for all reads of that key |
| A 160-bit secret in variable time | About half of the client's time by calculation, but no standard |
| Signatures only for logins | 0.75 ms less for each key in the client, but two formats |

## The risk

A guessed tag passes with probability 2⁻³². A reader accepts no tag of a member after 8 invalid ones, and a lookup uses at most about 20 readers in 10 s. With exactly 21 colluders, one forged vote among 22 suffices:
22 × 160 × 2⁻³² = 8e-7 for a lookup. With 20 it is 4e-13. About 4e-10 of the groups have 21, so this adds 3e-16 to the 5e-11 of the lookups that meet 22 or more.

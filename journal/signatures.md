# The cost of signatures and key agreement

## Problem

Each of 64 members verifies every record, and a certificate has 43 signatures. In profiles of real processes, Ed25519
had 32% of the samples during the preload and 16% under load with a reconfiguration.

## Options

One core of a shared AMD EPYC machine, one microbenchmark run each.

| Verifier | µs per signature |
|---|--:|
| `crypto/ed25519` | 73 |
| curve25519-voi (AVX2) | 48 |
| The same with a cached, decompressed key | 39 |
| The same in a batch of 2, 4, 16, 43 and 128 | 45, 36, 29, 29 and 25 |

We chose curve25519-voi, with batches for writes, state transfer and certificates. Signing fell from 31 to 20 µs. A cache
of decompressed keys would save less than a batch, and few owners recur. The library's latest version is from 2023, which
is a maintenance risk; only `internal/identity` and one conversion in `internal/transport` use it.

A batch agrees with single verification only if both multiply by the cofactor. Otherwise an owner could craft a record
that some members accept and others reject. All verification therefore follows ZIP 215, which accepts every signature
that `crypto/ed25519` accepts, so stored records stay valid. A failed batch does not name the invalid signature. No
caller needs that, because one invalid signature rejects the whole message or certificate.

## Key agreement

In a large ring, a client and the members that it reads from usually have no cached link, so a lookup needs up to 128 key
derivations. We estimate 6 ms for them, which alone exceeds the target of 5 ms per lookup. Small test networks hide this,
because every link is cached.

| Option | µs | Decision |
|---|---|---|
| Convert the key, then circl's X25519 | 37 to 49 | Kept |
| The X25519 of curve25519-voi, without the conversion | 71 | Slower |
| The same secret from an Edwards multiplication with AVX2 | 40 | Too little gain for leaving the standard function |

HKDF adds 3 µs.

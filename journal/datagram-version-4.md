# Datagram version 4: nonces, frames and their cost

## Nonces

Pair keys are permanent. A restored memory snapshot repeated the nonce counter and the generator of exchange IDs, which
leaks the authentication key and lets an old reply pass as fresh.

| Option | Assessment |
|---|---|
| AES-SIV | 4 to 8 bytes smaller than before, but neither the standard library nor `x/crypto` has it. Not built |
| A random nonce from the operating system | Safe only if the hypervisor tells the kernel about the restore |
| The nonce is an HMAC of header and plaintext | Chosen: it depends on no state. It adds 8 bytes to a request and 4 to a reply |

Exchange IDs now come from the operating system for each call, so they do depend on the kernel reseeding after a restore.

## Dependencies

Three runs each on a heavily loaded Xeon host; only the ratios matter.

| Operation | Before, µs | Alternative, µs | Decision |
|---|--:|--:|---|
| Pair keys: circl and curve25519-voi, against `crypto/ecdh` and edwards25519 | 81, 88, 130 | 131 to 140 | Replaced. It runs once for each link |
| One signature: curve25519-voi, against `crypto/ed25519` | 75 to 80 | 110 to 122 | Kept |
| One signature in a batch of 43 | 47 to 52 | No batches | |

`crypto/ed25519` also rejects some signatures that ZIP 215 accepts, so stored records could become invalid.

## The cost of a datagram

72 calm real processes for each build, all at the same time on two cores, one sample of 58 s:

| Build | CPU, µs per peer-second | Datagrams per peer-second | µs per datagram |
|---|--:|--:|--:|
| d1df40b | 1,621 | 14.9 | 109 |
| New transport and read path | 2,150 | 17.7 | 122 |
| Also one clock reading for each callback, and no reads of the timerfd | 2,169 | 17.9 | 121 |

**The cost did not fall.** We expected the two saved system calls for each timer to show. With warm caches, a whole call takes
12 to 14 µs for both ends (10 to 11 before), so nine tenths of the cost are wake-ups, system calls and cold caches. The profile is flat:
the scheduler has 21%, the link emulation's receive side 14%, sending 11%, allocation 9% and encryption 3%.

Shared datagrams gain nothing in a calm network, where one callback rarely sends two messages to one peer. They need a
backlog, so the event loop handles waiting datagrams for up to 10 ms before it runs timers. We did not time either change alone.
Bundles across classes let pongs pull large replies along, which starved writes; bundles of full size lost pings on a narrow path.

## Paths that drop large datagrams

Smaller fragments after any retransmission would need no test, but ordinary loss would then double the datagrams of most
copies. A test at the end of a failed call took up to 9 s for a cold client behind a kernel router that drops packets over
1,124 bytes. A test at the first retransmission timeout takes 2.8 s.

## Not built: a cap on NAT mappings

Refusing new destinations at 500 mappings would fail lookups. Sending them through the TCP gateways would hold the cap, but by
[the earlier figures](nat-mappings.md) many peers of a large network are near it, and their traffic would cost the gateways twice. That needs a large run first.

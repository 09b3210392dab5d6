# Transport without a handshake

## Problem

A direct read is about 52 request and reply pairs, mostly with peers that the client has never met. The budget is
one round trip and 12 kB at the IP layer. A handshake would double both. All figures below are from the virtual
network at a 100 ms round trip, one seed, except the CPU times (shared AMD EPYC machine).

## Headers

The first design had a random 12-byte nonce, a link ID in every short header, and an 8-byte call ID in the plaintext.
By arithmetic that is 70 bytes per first request and 44 per reply, before cookies. The call ID is now part of the
nonce, and a reply is addressed by it alone: 62 and 34, measured.

Deriving the whole reply nonce from the request would save 8 bytes more. It is unsafe: a replayed request runs the
handler again, which may answer differently under the same nonce. Replies keep a 64-bit counter with a random start.

| 52 reads, one reply with 1,100 bytes | Bytes at the IP layer |
|---|---|
| First contact | 13,091 |
| Second contact (cookie echo) | 11,268 |
| Later | 11,060 |

First contact misses the budget by 9%. Of its bytes, 1,664 are the client's key and 2,912 are IP and UDP headers.

## Key agreement

One X25519 takes 37, 43 and 42 µs with circl, and 58, 45 and 51 µs with `crypto/ecdh`. A whole call between cached
links takes 5.4 µs for both ends, so first contact dominates and circl stays. A link takes 572 bytes of heap.

## Replies over the amplification limit

The plan was a retry reply with a cookie, as in QUIC. It runs the handler twice, and does not help a late stream
reply or a relay, which have no request to retry. Instead the sealed datagrams wait in a bounded cache while a
challenge goes out. It takes the same extra round trip and covers all three cases with one mechanism.

A relay also forwards to an unverified caller, within the same limit. Waiting for a challenge would add up to a round
trip to each first relayed call. Wrong guess: the remembered relay was treated as a possibly spoofed address even
when the contact lists it. The second call through it then took 300 ms instead of 200.

## Bulk window

Each row removes one rule and leaves the others.

| Rule | Case | With | Without |
|---|---|---|---|
| Light loss is not congestion | 11 MB, 5% loss | 6.3 s | 62.3 s |
| A silent source frees its shared slot | 11 MB, 21 of 64 sources dead | 5.6 s | 83.5 s |
| Queueing delay is congestion | 11 MB, 4 Mbit/s downlink | 28.1 s, 105 ms queue | 23.8 s, 985 ms queue |
| A slow reply does not grow the source's window | 2 MB, 384 kbit/s uplinks | 14.7 s, 189 ms queue | 18.3 s, 353 ms queue |

The last rule came from a failed test. The delay of the first fragment looked sufficient, but with one pending call
it is always zero, so the window grew to two and each reply queued behind a whole other one. One 16 KB reply still
fills such an uplink for about 350 ms; only smaller replies or a lower upload limit avoid that.

## NAT detection

A dial-back proves nothing if a mapping to the dialer exists. The requester cannot know that alone, because mappings
outlive a restart, so the dialer refuses too if it has heard from the requester lately.

Wrong guess: a dial-back from an unexpected address was counted as a failure. In a new network the dialer may itself
be behind a symmetric NAT, and a public peer then chose relays. Such a dial-back now counts for neither side.

With 5 liars and 5 dead peers among 25 helpers and 3% loss, over 50 seeds for each of four NAT types, no peer behind
a filtering NAT was reachable by its own verdict after a minute. One public peer used relays needlessly.

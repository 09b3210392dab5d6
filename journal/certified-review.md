# Review of certified reads

A model that had not written the code read the reader, the time bounds, the certificate and header formats, the signing rule, the Merkle proof and the
commit wait. It read the code before address tokens and a reply cache existed, and did not read the collector's rounds, on which safety does not depend.

## Safety

It found no way to a stale or forged answer within the documented assumptions, and no run below gave one.

| Attempt | Why it fails |
|---|---|
| Sign under an old header after a handoff or split | The threshold leaves more than f honest signers, who sign only in their own configuration |
| Claim an honest member's key as one's own | That adds one signature for one colluder, who could have signed anyway |
| Pass an inner node as a leaf, or as an empty subtree | Record hashes have tags, key hashes differ in input length, and only an empty subtree is zero |
| Sign after a restart, or after a store that took no checkpoint | Fewer checkpoints only make the rule stricter |
| Restore the supervisor or a reader from a memory snapshot | Origin IDs hash all arrivals, and nonces come from the operating system |
| Have a retry or a superseded put skip the commit wait | Every quorum of acknowledgements starts it |
| Feed a watch a certificate | Watches make only quorum reads |

One sentence of the manual is too strong: a suspend is noticed only if it exceeds 0.5 s plus 0.05% of the time since the clocks were last compared.
Witnesses cover shorter ones.

## Forcing the fallback

| Finding | State |
|---|---|
| A server could drop the value of any record with an expiry time. The reader made a quorum read, and still raised the server's rank | Fixed; tactic `pruned_answer` |
| A client took its witnesses from a saved route of any age | It now searches first if the route has expired. No test covers this |
| Members signed under any origin, also one that most readers do not know yet | They now refuse; tactic `young_origin` |
| After a long outage, a collector can choose an old origin with wide bounds | Open. Refusing old origins could divide a group in which only some know the newer one |

The guess that `young_origin` would stop a group's certified reads was wrong for 256 simulated peers in 4 groups: none of 4,223 reads fell back before the fix.
There, every peer reads from every group and probably learns the origin at once. The harm in a large ring is argued, not measured.

## Late reads

The guess was that a first lookup is slow because of its round trips. Traces of 5,782 simulated cold clients (400 peers, a storm, three seeds) had a median of
352 ms against 346 with quorum reads. The slowest ones waited 1.5 s for silent servers, or 2.5 s for the timeout, and only then began a quorum read.
The same timeout broke the promised 2 s in the clock scenarios. So a quorum read now races with a certified read that is 600 ms late, at most once a second after a burst of four.

| Simulated lookup p99, ms | Without the race | With it |
|---|--:|--:|
| Cold clients, with an earlier form: 500 ms, only without time bounds, and no wait for silent servers after two refusals | 1,160 | 1,009 |
| `clock_faults`, 200 peers, unaffected clients, seeds 1 and 2 | 2,910 and 2,380 | Both under 2,000 |
| `supervisor_outage_2h`, seed 1, worst 20 minutes | 2,680, from minute 60 | 2,660, from minute 120 |

The last two rows also include other changes to certification, so they do not give the gain of the race by itself. Two limits are still missed.
Seed 2 of `clock_faults` saves 97.9% of its writes, against 98%. `supervisor_outage_2h` has a p99 of 2,660 ms in the 20 minutes after the supervisor returns; the cause is unknown.

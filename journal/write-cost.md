# What a write costs, and what else a peer computes

**Problem.** The preload of 96,000 records took 2.3 times as long as in fa62737, and a put about 290 datagrams in a storm, against a target of 200. Neither target is met now.

## The preload

A `perf` profile of 200 real peers on four Xeon cores showed 440 µs for each stored copy. Signatures had a third. Most of the rest was paid for each query: a commit, a vote, and the leader's work.
A query had shrunk from 16 KiB to 4.4 kB, so that a leader can forward it at the default upload limit, and each had its own prepare. That made seven times as many queries as in fa62737.

| Change | Its own effect |
|---|---|
| A prepare holds as many promises as fit, and its records follow in several queries | 240 records of 950 bytes take 76 queries instead of 109, and 6.3 s instead of 9.7 (simulated, default limits) |
| Queries grow to 16 KiB once the votes of a quorum report a fast uplink | 28 queries instead of 76. A group with default limits gains nothing |
| A record that follows its promise is valid if `S·B` is the key of that proof. Otherwise it is verified as before | 162 instead of 185 µs for both (`BenchmarkVerifyProofAndSignature`, one run each) |
| Failed: large queries whenever the writer's own limit is high | The write timed out in a group with default limits. A flag of the leader alone would let one colluder cause that, so it is in the authenticated votes |

The test network raises all upload limits during a preload, so it has both gains. Together, that profile fell from 340 to 179 core-seconds, and to 204 in a second run on three cores.

800 real peers on 32 EPYC cores, `reference.toml` with 60 records per peer and only 3 s of load, alternating. Such a short run misses the scenario's minimum counts of attacks.

| | fa62737 | 4f69f98f |
|---|--:|--:|
| Preload of 48,000 records, s | 36 / 30 / 29 | 41 / 38 / 40 |
| Processor time of the run, s | 572 / 517 / 516 | 841 / 878 / 854 |

**That is still 1.65 times the processor time.** Cryptography is now 40% of the profile: 19% derive the key `R + hA` of each proof, 14% verify signatures, mostly those of proofs, and 6% check the records.
The challenge of a proof hashes that key, so no batch can absorb its multiplication. A proof without that hash could share one multiplication with its batch, but needs a verification equation of our own and a new stored format.

## The datagrams of a put

We counted the deliveries in a simulated storm of 300 peers on rented cores with stolen time. **About a quarter of the rounds got a second leader,** and over half of the replaced leaders then delivered their quorum.
Most records also needed helpers, with which all 64 members vote.

| Seed 21, three times the usual writes | Datagrams of a put |
|---|--:|
| Unchanged | 306 |
| The leader's own vote extends its timeout | 293 |
| **No helpers up to 450 ms of upload, instead of 260** | 280 |
| That, and 150 ms more for every leader | 268 |
| **That, and up to 800 ms more by the writer's processor utilization instead** | 257 |
| Both extensions | 256 |

We chose the extension by utilization, because an idle writer then replaces a dead leader as early as before. A faulty leader delays a write on a busy machine by up to 1.6 s more.
An overloaded monitor also declines to be the first leader, and [overloaded members](../internal/network/fanout/excess.go) are asked last, so they usually get no promise and commit the record lazily. That moves work and saves none; it was not measured alone.
Only the first leader may decline, because after a sudden rise of the load every monitor takes itself for the exception.

| Simulated, before → after | Datagrams | p50, ms | p99, ms |
|---|--:|--:|--:|
| The storm, seed 32 | 289 → 256 | 732 → 733 | 2,610 → 2,620 |
| The storm, seed 31, an overload. Saved: 91.7% → 98.8% | 336 → 262 | 1,510 → 812 | Timeout |
| `BenchmarkPut/presence` | 251 → 234 | 474 → 469 | 887 → 952 |
| `BenchmarkPut/storm` | 275 → 255 | 850 → 821 | 1,916 → 1,993 |

More records go one-way, so 0.09 instead of 0.03 running members miss one until anti-entropy. An overloaded group saves 26.5 instead of 23.6 puts a second.
Two rounds of 48 votes and 16 further copies are 208 datagrams without any loss or batch, so 200 needs fewer spares or fewer copies.

## Clock queries in phase

Simulations showed 0.5 clock queries a second in each group, and we first blamed the writes. They come from the pruner: each member asks at its first tick and then every 15 minutes, so peers that start together stay in phase.
By calculation, the second wave of the run with 25,000 peers fell into its two worst minutes; no trace confirms that it mattered. The second measurement now comes earlier by a part of the interval that depends on the ID.
In `TestPeersThatStartTogetherMeasureAtDifferentTimes`, at most 16 of 64 members then ask within two minutes, instead of 55.

## The profile under `peak_and_storm`

150 real peers on one Xeon core, on ext4: key agreements for the tags of reads 21%, poller and scheduler 11%, commits 7%, allocation 6%, sends 5%, signatures 5%, garbage collection 3%. Nothing else has over 3%.

| Change | µs per peer-second in that function, of 4,400; one run each |
|---|--:|
| `/proc/stat` stays open, and is read by a raw system call | 59 → 22 |
| The check of an address's scope allocates nothing. Only loopback and private addresses reached that code | 33 → 2 |
| A commit renames its marker without `Lstat`, and opens the directory without the poller | 330 → 286, within the noise |
| Cached values are read with `RWF_NOWAIT` by a raw system call | Not visible alone. With the first row, the monitor thread fell from 90 to 67 |

That is about 3% in all. A function that no change of ours touched differed by 9% between the two runs, which also had other changes and smaller stores.

| Rejected on paper | Reason |
|---|---|
| A variable-time multiplication for the reader's short-lived key | Under 1% of a peer |
| A reader key that is reused for a group, and cached by its members | About a fifth of the reads of a large run would hit, and disclosure would have to wait |
| FourQ for the tags | Every configuration would need a second key for each member |
| All system calls of a commit in one blocking section | About 1%, in the code on which durability depends |
| `recvmmsg` | Most wake-ups find one datagram |

The planner builds three assignments at each tick, which took 1.2% of a peer and about a tenth of its allocated bytes. It now omits a map of the members, and usually one of the candidates; that was not timed.

# What a passing run proves

## Problem

A review ran three deliberately broken builds through `peak_and_storm.toml`, and each met every `brief` window: one reported
every record as expired, one acknowledged writes below an earlier saved version, and one failed every write. It also found that
adding a colluder strategy could disable others.

## Verdicts

| Gap | Choice | Rejected |
|---|---|---|
| False expiry | The runner and the public API share `GetResult.Classify`. A put records when the fastest and the slowest honest clock reach its expiry | A tolerance from the 10th and 90th percentile of the clock offsets: tighter, but colluders and one honest member with a bad clock may legitimately decide. `record_kinds.toml` has good clocks instead |
| Watches | A delivery is a `get` that began with the watch, and the final state a `get` that began `max_watch_delay_s` ago | A new operation type, which needs its own copy of each rule |
| Late answers | A second history entry | Keeping the operation open: a suspend would count as latency |
| `delay_ms` without its strategy | A note | An error: existing files that select one tactic have that key |

Mutation tests now require that the first two builds fail.

## Choosing tactics

| Option | Result |
|---|---|
| A random tactic for each message | The earlier design. Hooks on requests always preempted hooks on replies, and colluders rarely agreed |
| Exactly one tactic for each group and period | Not built: with 40 tactics, most of which apply to rare messages, colluders would mostly be honest, and the attacks on agreement need several at once |
| A shared ranking for each group and period, with request hooks off in half of the periods | Chosen |

Requiring every tactic to act failed correct builds: in a run of 30 peers no colluder got a route request, and without NAT no read
is forwarded. A tactic therefore names its occasion, and must act only if the tactics with that occasion acted 100 times each on average.
That still failed once, because the colluders lied to their own flood and so inflated the counts. They now serve it honestly.

With 200 simulated peers and the read path of that time, `empty_batch` gave a lookup p99 of 6.3 s and `false_queue` 1.3 s, and
`invalid_write` cut the target group's saved writes to 45%. We believed that the last sends unsigned records. Its zero signature
for the zero key is valid under ZIP 215, so `unsigned_write` was added.

The transport answers pings and relays by itself. Instead of a hook there, a colluder decrypts its incoming datagrams a second time.

## The preload

One group of 64 real processes, 10,688 records, one run each on a busy 32-core machine:

| Loaders | Time | CPU time of the whole run |
|--:|--:|--:|
| 1 | 84 s | 92 s |
| 3 | 32 s | 90 s |

Round trips limit one loader, so small networks now get up to three for each group. With 50 peers on a core the processor is the
limit, and the profile is flat beyond signatures (about a quarter) and the kernel (a fifth). Filling the stores directly would be
faster there, but the history would then claim saved writes that no quorum acknowledged.

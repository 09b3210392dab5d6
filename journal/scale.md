# Simulation at scale

## Problem

A test ring of 2,000 peers has 32 groups. Every route is cached and every member is known, so its figures flatter the
production ring of 4,096 groups. All figures here are simulated, with one seed each, on a shared 32-core AMD EPYC
machine under heavy load. The comment of package `scale` describes the model, and [Performance](../docs/performance.md) has the current results.

## First attempt at 50,000 peers

The scenario is `reports/scale/reference_short.toml` at 3f08999.

| Peers | Memory | Wall time for a virtual second | Outcome |
|---|---|---|---|
| 2,000 | 5.5 GB, without a heap limit | 2 s | Passed; lookups 263 / 918 ms, before delegated reads |
| 8,192 | 21 GB, with a 20 GiB heap limit | 7 to 16 s | Passed in 25 minutes; 289 / 668 ms |
| 16,384 | 37 GB | 32 s | Genesis (256 groups, all full), preload and 25 s of load. Then the machine ran out of memory and the kernel killed the run. Its 81,650 operations have no violation |
| 50,000 | About 115 GB, extrapolated | About 100 s | Not tried |

The profile at 2,000 peers is flat: the largest item, the link table, is under 10%, and garbage collection is
about 20%. The heap is decoded configurations, candidate lists, links and cached replies, which each peer
owns. Only a parallel simulator and state shared between peers would change the order of magnitude. Real processes on
many machines cover that size instead.

## Reaching 50,000 peers

The live heap at 2,000 peers was 1 MB a peer: links 34%, and decoded configurations, candidate lists and memory disks 15% each. X25519 and HKDF were 21 to 28% of the CPU time.
The machine's load average was 25 to 300, and each figure is one run. The changes were not timed one by one.

| Step | Result |
|---|---|
| A tenth of the load and a fifth of the records | Each lookup creates up to 90 links of about 500 bytes, so the full load would need over 1 MB a peer within minutes |
| Share equal candidate lists and members | With the smaller load, 0.37 MB a peer at 2,000. Lists left the profile. Sharing only the route to a request's target missed the intermediate hops, 32 kB a peer |
| One thread, no X25519 | 8,192 peers needed 92 s for 6 virtual seconds after genesis. We stopped a run of 50,000 during registration |
| 16 lanes, with windows of half the lowest round-trip time | Used 5 to 7.7 of 8 cores at 50,000 peers, garbage collection included. The histories with 2 and 8 threads are identical at 2,000 peers. The race detector found nothing at 130 |
| 50,000 peers, all searching for fingers | Ring after 7 minutes. Then 20 s or more for each virtual second, and 31 GB live with 72% of the CPU time in garbage collection. Stopped after 20 minutes, in the preload |
| **Seed the first fingers** | Passed: 305 virtual seconds in 30 minutes, with a peak of 43.7 GB. The heap grew from 23 to 31 GB, and the last 15 virtual seconds took 9 minutes |

The wrong guess was that steady traffic would be the cost. It was the cold start: after genesis no peer has fingers, and all search at once.
Route replies, which the transport keeps for 5 to 10 s, were a quarter of the heap.

Without seeding, in the 60 s after the preload, an honest peer sent 10 route requests and 26 kB of route replies at 2,000 peers, but 124 and 283 kB at 8,192. Those runs ended with 548 and 952 kB of
state, and lookup p99 was 797 and 1,280 ms. **Open:** the cost of that simultaneous start is not flat. A restart of all peers without saved routes may behave alike; that was not measured.

The three recorded runs are of 3ca5625 with the seeding, and the model's of 4e976d9. The 50,000-peer run also had a profiler, and asked for huge pages with `madvise`;
their gain was not measured, and they are not in the tree. Seeded peers hold the fingers of two positions, with and without a slot, so at 128 groups they have 128 routes
where the model's members have 70. Lookup p99 is above the 668 ms of the earlier run at 8,192 peers with the full load; we did not find out why.

State is measured by walking a node with reflection, because a heap profile cannot charge shared data to each peer. The walk misses what only closures hold.

At 300,000 peers, even 150 kB each would be 45 GB, which is less than the membership state alone. So one group runs in the modelled ring. The model's state at 1,024 groups
is 9% below that of the 50,000-peer run.

## Options for 4,096 groups

| Option | Verdict |
|---|---|
| All 262,144 members send heartbeats | 200,000 datagrams for each virtual second before any lookup. Not built |
| 64 member sets reused for all groups | The client's links would be warm, which hides the cost that matters. Not built |
| Give a forwarder the mapped address of a member behind NAT | Wrong header sizes, and no relays. Not built |
| A ring without churn | A group changes every few minutes, so nearly every cached route is stale. Not built |
| **Members start on use, and a group sends real heartbeats 2 s before a lookup** | Chosen |

Datagrams inherit an account from the event that caused them, so heartbeats, fingers and lookups are counted apart.

The links of a group cost about 2,200 key derivations. A `go build -overlay` that replaces the X25519 and HKDF calls in
`deriveKeys` with a hash of the two identities took a run of 550 lookups from 102 s to 28 s, with identical latencies
and byte counts. The recorded runs used it. A similar one is now in `simulate/testdata`, which no build includes by default.

## Wrong turns

- The first long run had 76% success. The model gave full-cone peers NAT entries without a timeout, to hold their port.
  A client's table was full after 25 minutes.
- Routing then moved to referrals, which the model's members did not answer: p50 was 1,710 ms. The model assembles its
  peers itself, so it must follow such changes.

## What it showed

4,096 groups, Zipf keys, the default options. The cells are p50 / p99 in ms, and kB.

| Code | Steady | Datagrams | Login | Cold |
|---|---|---|---|---|
| Before delegated reads and referrals | 319 / 609, 24.5 | 161 | 1,360 / 8,510, 33.9 | 513 / 871, 37.6 |
| After | 289 / 583, 19.8 | 127 | 932 / 2,770, 17.5 | 405 / 705, 23.6 |

The second row also has the transport changes of that time, and its forwarders are given their round-trip times.

- Popularity barely helps: 16% of the routes are cached with Zipf keys and 11% with uniform ones.
- The step from 32 to 4,096 groups adds 5.6 kB, about 4 kB of it routing.
- After four hours at 1,024 groups, p99 was 2,180 ms (531 lookups by two clients), against 579 ms after 30 minutes.
  The next section has the cause.

## Hours-old routes

A temporary overlay replaced the warm-up's lookups by `Router.Add` of the current route, and traced the measured ones.
That reproduced the tail in 30 s. Latency followed the time since the cached route was replaced:

| Age | Members left of 64 | Lookups | p50 / p90 in ms |
|---|---|---|---|
| No route | | 87 | 336 / 474 |
| Under 30 minutes | 57 | 199 | 282 / 448 |
| 30 to 60 minutes | 45 | 76 | 341 / 511 |
| 1 to 2 hours | 32 | 114 | 384 / 641 |
| 2 to 3 hours | 16 | 75 | 471 / 829 |
| 3 to 4 hours | 4 | 44 | 640 / 2,575 |

The guess was absent anchors, as targets or as hops. Hops were not the cause, and absent anchors cost only 250 ms.
The cause was colluders, which never leave and vote in whatever configuration a query names:

- A call moved to a newer route only if that had as many votes. So **one** false vote held it in the old route until its
  first round failed, up to 3 s after the walk had asked for the current one.
- Two votes made the old route look alive, so no search started until the fourth round.

A route now *expires* after an hour without a confirmation. The cells are p99 / maximum in ms with the aged cache; the
first column has about 550 lookups and the others 1,900.

| Variant | Seed 1 | Seed 2 | Seed 3 | Datagrams |
|---|---|---|---|---|
| Before | 2,950 / 5,450 | | | 134 |
| Up to f votes do not hold a call in an expired route | 1,170 / 7,810 | | | 132 |
| **Also start the walk at once, in a race with the probes** | 947 / 1,320 | 919 / 1,680 | 881 / 1,610 | 132 to 134 |
| The same, but probes wait up to 700 ms for the walk | 772 / 875 | 801 / 1,660 | 816 / 1,310 | 123 to 128 |

The last variant is faster here; it is `locateConfigurations` without `&& !isExpired`. It was not chosen: when the route is
still current and no bootstrap peer answers, it delays the read by 700 ms, and reads with a shorter timeout would never succeed.

The full run (`--groups 1024 --clients 2 --warmup 4h --duration 30m`, about 500 lookups), as p50 / p90 / p99 / maximum:

| Seed | Before | After |
|---|---|---|
| 1 | 272 / 771 / 2,830 / 4,490 ms, 18.6 kB | 283 / 491 / 839 / 1,300 ms, 19.7 kB |
| 2 | 327 / 884 / 2,650 / 4,250 ms, 19.7 kB | 301 / 503 / 1,030 / 1,430 ms, 19.7 kB |

At 4,096 groups p99 is 837 ms, against 733 in the earlier run of older code; each rests on five lookups. A run of 25 minutes
with logins and cold clients gives identical figures before and after.

**Open:**

- Saved routes carry no age, so they expire only an hour after they are loaded. Until then, colluders can delay a client that
  returns after hours in the same way. This was later [measured and fixed](retired-routes.md).
- Routes of 30 to 60 minutes have a p99 of 900 to 1,000 ms.
- The model is optimistic, because its former members know the current route.

# Simulation at scale

## Problem

A test ring of 2,000 peers has 32 groups. Every route is cached and every member is known, so its figures flatter the
production ring of 4,096 groups. All figures here are simulated, with one seed each, on a shared 32-core AMD EPYC
machine under heavy load. [Simulation](../docs/simulation.md#the-production-ring) has the model and the current results.

## The whole protocol does not reach 50,000 peers

The scenario is `reports/scale/reference_short.toml`.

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
and byte counts. The recorded runs used it. It is not in the tree, so that no build of the product can contain it.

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
- **Open:** after four hours at 1,024 groups, p99 is 2,180 ms (531 lookups by two clients), against 579 ms after 30
  minutes. The likely cause, not traced, is cached routes whose members have all been replaced. The model is optimistic
  here, because its former members know the current route.

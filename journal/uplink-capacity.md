# Measuring the uplink with two pings

## Problem

The [congestion probe](overload-policy.md#congestion-probe) compared single round trips with a base for each of three references. Whatever else changes a round trip needed a rule: constant delays, jitter, outages, departed references and random loss.
Those rules took 450 lines and interfered with each other. With a constant delay and 10% loss, one seed in five copied at under 15% of the upload limit.

## Decision

One ping leaves before a burst and one after it. The gap between the pongs is the time that the burst took in the narrowest link, whatever delay is added to both. A lost second ping counts as half the present rate, and a lost first one as unlimited.
The rate is a function of the latest eight samples: if all but one are below the limit, it is 80% of the median of the latest five. The same samples set the length of a train. The window of bulk calls now follows the round trips of those calls.

| Simulated, three seeds | Before | After |
|---|--:|--:|
| Constant delay and 10% loss: lowest share of the limit in 32 seeds | Under 0.15 | 0.32 |
| 384 kbit/s: p99 that a copy adds to a lookup | 43 to 72 ms | 36 to 39 ms; 197 ms on one of nine further seeds |
| The same: rate of the copy, kB/s | Over 29 | 34 |
| Jitter of 250 ms: rate of the copy, kB/s | 111 | 98 to 107 |
| A storm of 300 peers on rented cores: p99 of lookups, ms | 872, 1,100, 932 | 1,180, 1,130, 808 |
| The same: reconfigurations, which differ by chance | 4, 4, 2 | 6, 4, 4 |

## What failed on the way

| Variant | Fault |
|---|---|
| Probe whenever 1,000 bytes are queued | They may be a copy that must wait, so the burst was one small lookup, and its gap noise. The rate jumped to the limit, and p99 was 1.6 s behind a deep buffer |
| Two lost pings are no sample unless other datagrams arrive | On a link of 6 kB/s nothing arrived, and the rate never fell |
| The first five probes of every process are frequent | 20 more datagrams for a client's first put. Only copies start that way now |

## Limits

- The first decrease needs five probes, so a deep buffer fills for 2.5 s or more. Copies then pause until it has drained.
- The gap shows the capacity, not the part that a household's upload leaves free. Neither design yields to a standing queue of others.
- Traffic without a burst of 1,000 bytes is never measured. No real link was tried.

A test of copies turned out to hold on only 2 of 8 seeds: a slow member got several batches before its first reply. A copy now asks members without a pending batch first, and that member supplies 16 to 64 records instead of 64 to 224.

# Reconciliation: sharing fetches between concurrent sessions

## Problem

In a handoff a member pulls from every member of the old configuration at once. Most sources hold the same missing
records, so independent sessions fetch each record many times. If a session instead waits for another one's fetch,
a colluder can advertise a record first and never send it.

## Options

Simulation with the real transport, 80 ms round trip, 1,000-byte values, one seed. "Sent" is the number of records
that 32 honest sources supplied. "Stalled" is the duration of one honest session beside 21 sources that answer
summaries and never answer fetches; without them it takes 0.24 s for 1 record and 0.98 s for 300.

| Policy for a record that another session has requested | Sent, 1 missing | Sent, 1,000 missing | Stalled, 1 | Stalled, 300 |
|---|---|---|---|---|
| Fetch it anyway | 32 | 1,821 | 0.24 s | 1.5 s |
| Wait 1 round trip (1 s in bulk), then fetch one batch at a time | 17 | not run | 0.31 s | 3.9 s |
| Wait 1.5 round trips (1 s in bulk), then one batch at a time | 1 | 1,000 | 0.35 s | 3.9 s |
| The same, then the full window | 1 | 1,000 | 0.35 s | 2.9 s |
| The same with 500 ms in bulk (chosen) | 1 | 1,000 | 0.35 s | 2.3 s |

A session waits only once, so the delay does not grow with the number of records that colluders advertise.

## Wrong guesses

- One round trip seemed enough to wait. With ±25% jitter, half of the timers fired before the first reply arrived.
- Hedging one batch at a time was meant to limit duplicates. It saved none here and cost a second.
- Independent sessions were expected to fetch a large difference 32 times. They fetch it 1.8 times, because they
  visit subtrees in random order and compare again before each request. The sharing matters most for small differences.

# Deciding expiry

## Problem

[The promise check](promise-check.md#a-write-that-is-not-saved-can-outlive-its-expiry) got four values after their expiry. Only the holders of a
version voted on its expiry, "expired" needed more than f of them, and "live" was the default. A quorum for "this version or older" needs no holder at all.

Reading the other paths found two more defects. A watch judged a pushed record by the client's clock, so a slow clock
let it deliver an expired value. A client could also return a version as expired and then as live.

## Options

| Option | Verdict |
|---|---|
| Every vote carries the voter's time, and the reader takes the median | Correct, with no further round. But a voter cannot know that a newer, expiring version exists, so every vote pays for it. Votes would also differ from each other, and forwarders and attestations rely on equal votes. Not built |
| The client keeps an estimate of the network's time | It is wrong after a suspend or a step of the clock. Used only for pushed records, with both local clocks and a limit of 5 minutes |
| **"Live" also needs more than f votes. Otherwise ask all members about the expiry time** | Chosen. Any 43 answers contain 22 equal ones |
| Ask that question within the same call | Its members have all answered, so the question would wait for a later round with backoff and probes. A second call is simpler |
| A reader of a hot key asks the members itself | They are overloaded. The root asks instead, and the signed vote repeats the time that it was asked about |
| A watch reads every pushed record with an expiry | Each renewal of a presence record would cost each watcher 500 ms and a quorum read |

The second call asks about an adjacent key. Members hold nothing there, so their votes are equal, and it is not shed as hot.
A root always asks about the expiry time of the record that it holds. "Not yet" then also settles a renewal that few members have, with no second request.

## Cost

Simulated, 64 members, 50 reads by one client that has the record cached. Cells are the median time and the datagrams of one read.

| | No NAT | 40 behind NAT |
|---|---|---|
| All members hold the version: no second call, and no added byte | 162 ms, 98 | 326 ms, 107 |
| None holds it | 300 ms, 225 | 524 ms, 231 |

For a hot key with an expiry, each request, signed vote and vote set grows by 5 bytes.

## Checks

Six of the eight tests in `internal/lookup/expiry_test.go` also compile with the old rule, and all six fail there. One shows what had only been an argument:
colluders that deny holding a saved version delayed its expiry. The promise check has its first rule again, and passed one round with real processes.
The campaign and the scenarios write no expiring records, so they do not test this rule.

**Open:** an honest member with a wrong clock counts towards the 22. The expiry event of a watch is still scheduled by the local clock.

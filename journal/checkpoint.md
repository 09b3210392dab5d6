# Handoffs through a signed checkpoint

This replaces the handoff of [reconcile.md](reconcile.md) and [transfer-quota.md](transfer-quota.md). Figures are simulated unless a section says otherwise.

## Problem

Each successor merged 43 frozen members by itself. With equal stores that cost 4,000 pushed digests. With different stores,
every member walked 63 Merkle trees, one subtree for each request. On one-core machines those summaries were up to 46% of
all datagrams, writes froze for minutes, and the stall became a recovery. A few colluders could arrange the difference.

## The two designs

`spec/checkpoint.pml` models the checkpoint; `spec/handoff.pml` already modelled the pairwise merge, whose safety does not
depend on how two peers compare. The model was written right after the first implementation, from the same argument, and
found no fault in it.

Commit d2dbc81 has the pairwise design with a rateless invertible Bloom lookup table, as a test. It is given every advantage: no
faults, exactly 43 sources, each record fetched once from a known holder, and no charge for encoding 10,000 entries.
64 members, 10,000 records, 80 ms round trip, 125 kB/s of upload, three seeds. A difference is a 1 KB record at a random number of members.

| Differences | Checkpoint: datagrams; seconds | Rateless pairwise: datagrams; seconds |
|--:|---|---|
| 0 | 1,610; 0.22 | 5,420; 0.08 |
| 3 | 3,300 to 3,900; 1.2 to 1.3 | 9,600 to 10,700; 0.4 to 0.5 |
| 30 | 6,600 to 8,000; 1.7 to 2.2 | 27,700 to 30,000; 1.9 to 2.0 |
| 300 | 43,000 to 50,000; 9 to 13 | 138,000 to 146,000; 42 to 49 |

Pairwise is quicker for a handful of differences, because it has fewer steps. It sends three to four times the datagrams,
which is what saturates a shared core, and about 40% of its pairs would need a relay. We chose the checkpoint.

## Options within the design

| Option | Outcome |
|---|---|
| Members fetch a proposal's records before they sign, which proves availability | Rejected on paper: a colluding proposer gives each member other records, and the next one must merge 43 times as many. Members sign on the index alone, and successors race all checkpoints |
| One proposer serves everything | Rejected by arithmetic: 64 certificates are 180 kB, or 1.5 s at the upload limit. Seven collectors serve nine members each |
| Successors delete whatever the checkpoint lacks | Rejected: it needs downgrades of versions, and one captured quorum would erase the honest copies |
| Signatures with exceptions, so that rare records stay out | Rejected on paper: only records with under about 8 holders qualify, and the certificate grows with them |
| Rateless coding in anti-entropy, and between the proposer and its sources | First rejected, then built: see [On one-core machines](#on-one-core-machines) |
| Anti-entropy from one holder, charged to the quota | Rejected: colluders could give each member other records faster than they spread |

## What the stronger colluders showed

`peak_and_storm` with `corrupt_transfer`, `drop` and `ack_then_discard`. The colluders have 1,024 new 1 KB records for each group
and epoch, and write them to 1 to 42 members, 24 of them at the first vote of an agreement. A freeze runs from the 22nd
frozen member to the 43rd active one. Rows 2 and 3 use 100 peers and 80% hourly churn, to get many handoffs.

| Build | Entries missing somewhere | Freeze, seeds 1 / 2 |
|---|---|---|
| 1. First version, 128 peers, 10 handoffs | 27 to over 256 | 1.4 to 9 s / 7 to 54 s; three were unfinished when we stopped |
| 2. Three holders in anti-entropy, fast sessions before a freeze, 1,024 hints, proposers wait for each other; 11 handoffs | 25 to 88 | 3.5 to 5.2 s / 2.0 to 5.1 s |
| 3. Also retransmitted proposals, prefetch, 500 ms fetch timeout; 73 handoffs | 17 to 208 | median 3.4, longest 6.5 s / median 3.7, longest 11 s |

The changes within a row were not measured apart.

## On one-core machines

Real processes: `peak_and_storm`, 50 peers on each of 10 machines. With Merkle descents in anti-entropy, the full scenario
collapsed before its storm (75% of one machine's lookups succeeded after 6.5 minutes). Summaries took 17% of a saturated core,
most of it hashing below the cached buckets of the index. Load lengthened the interval between sessions, so differences grew,
and each session cost more.

A sketch has 8-byte items instead of whole entries, and is updated from the difference of two snapshots. A short form of the
scenario (40 records for each peer, four minutes of storm), one run each:

| Build, seed | Lookup p99, ms | Writes saved, % | Freezes | Summaries and their requests, % of datagrams |
|---|--:|--:|---|--:|
| Descents, 1 | 1,480 | 93.5 | median 4.4 s, p99 71 s | 5.8 |
| Descents without `corrupt_transfer`, 1 | 842 | 100 | median 1.6 s, p99 3.8 s | under 1.8 |
| Sketches, 1 | 1,510 | 98.2 | five of 2.8 to 5.8 s, one of 50 s | under 3.7 |
| Sketches, 2 | 860 | 100 | thirteen of 1.1 to 4.1 s | under 3.2 |

The 50 s freeze had four proposals of 446 entries, most of them probably a colluder's. Three changes followed: a member fetches
one root once, its hedge allows for the number of hints, and sources beyond the quorum get an eighth of the allowance.
Simulated at 50 kB/s of upload with 450 differences, they took the handoff from 62 and 65 s to 43 and 40 s, and halved its bytes.
A fetch timeout that grows with the number of records gained nothing (41 and 43 s). Half of the remaining bytes are summaries,
probably for the many proposers that start while the first ones still work.

The full scenario still collapsed with seed 1: freezes of up to 132 s. Members that had missed over 1,000 records of the preload were beyond a
sketch, and what they lacked inflated the hints of all members. Such a member now copies the range, and hints are limited to 96 common
entries. With both, and other packages' changes of the same hour, seed 1 met the brief. Pacing copies by the load signal gained
nothing (storm p99 1,560 ms against 1,240 without; one run each, on different machines), and was dropped.

## Wrong guesses

- **Two holders seemed enough for anti-entropy.** Colluders are a seventh of the reachable members, and a session tried
  several suppliers. By calculation, pairs injected about as many records as the partial writes did, each at one honest member.
- **The union of all frozen states seemed harmless.** It is 64 quotas. The old merge refuted keys, so dropping that would
  have been a regression. Pruning by Bloom filter restores it at one byte for each key and member, and only after a sample.
- **A limit of one proposal for each proposer refused retransmissions.** The refusal overtook the signature, so a proposal that
  needed a fetch failed, and the next proposer got the credit.
- **A fixed timeout and 16 parallel parts seemed fine for copies.** Behind a 20 kB/s downlink, 1 MB took 554 s with doubling
  timeouts alone, 159 s with fewer requests at each doubling, and under 103 s with a window that follows the reply time.
  Starting with long timeouts gave 128 s, but slowed the copy after a storm.

## What remains

- Records at 22 or more members cannot be refuted, and must move during the freeze: about 30 ms for each.
- Pruning removes keys, not unsaved versions of keys that all members hold. Those go into the checkpoint.
- A recovery, and the restart of a whole group, still merge pairwise.

## Large differences

**A handoff with 3,000 partial updates never ended**, even without load. We found that while looking into `sustained_overload`. Updates cannot be
pruned, so one client could have stopped a range's writes. Three things repeated work: a comparison discarded its result at its timeout, every
proposer restarted its merge at least once a minute, and each member hedged its download of the index to seven sources that were merely busy.

Simulated, 64 members, 1% loss, 1 KB records, one run each. A *scattered* update is at a random number of members, a *rare* one at one member.
Cells are seconds until every member has the checkpoint. Four members are silent, and 18 in the last column. In the first row the silent members could also be early proposers.

| Change, cumulative | 300 scattered | 300 rare | 1,000 scattered | 3,000 scattered |
|---|--:|--:|--:|--:|
| Before | 17 | | 62 | Over 600 |
| No overall timeout; a hedge waits for a source that is sending; busy sources refuse downloads; merges repeat after twice the age | 8.4 | 18 | 24 | 95 |
| A partly answered request resets the backoff | 8.3 | 17 | 25 | |
| Requests name the lowest useful sequence (measured with old versions of 1 KB instead of empty ones) | 8.2 | 14 | 27 | |

The upload limit alone would allow 1.2, 2.4, 4 and 12 s. Rejected: fetching in random order gained nothing, and a fetch timeout in proportion
to the difference cost 45% more time with 300 scattered updates, because silent members then hold a worker longer.

Three attempts to shorten ordinary freezes stayed within the noise, and none was kept. They ran in a shortened `peak_and_storm` with 256 simulated peers and
about 15 handoffs for each of three seeds.

| Change | Median freeze, s | Longest, s |
|---|---|---|
| None | 3.1, 3.3, 3.2 | 7.3, 13.0, 6.5 |
| 256 hints instead of 96 | 2.7, 3.6, 3.7 | 5.5, 12.7, 7.8 |
| Anti-entropy every 0.4 s before a handoff, also after a failed session | 3.3, 3.7, 3.8 | 5.6, 8.3, 8.8 |
| Both | 3.0, 4.2, 3.8 | 6.5, 8.3, 8.8 |

A median freeze is 1.1 s of merging, 0.7 s of signing, 0.7 s of fetching and 0.9 s of statements. A p99 of 2 s would need the merge before the freeze.

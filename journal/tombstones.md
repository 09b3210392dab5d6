# Tombstones that fill a range

**Problem.** Tombstones and expired headers stay for ever, and counted towards the cap of 262,144 records. The reference workload creates 128 keys a second, so
by calculation every range refused new keys on day 92. Splitting by the record count moved that to day 390, when peers hold as many slots as they may.

| Option | Verdict |
|---|---|
| Higher caps, or more splits | Only moves the date |
| Headers do not count | Anyone could add 1.7 million tombstones a day to a range without proof of work |
| Forget a tombstone after some time | Unsafe. A vote for "absent" allows every version, so one colluder can return the deleted value |
| Forget below an agreed floor of sequence numbers | Safe in [a small model](../spec/forgetting.pml), and the only option that bounds the size. Not built; see below |
| **Headers count only while the range takes new keys too fast** | Built |

## The rule

A range's fill is that of its live records. Its headers add to that only as far as it has used a burst of 2,048 new keys, which refills by one in 10 s. Proof of work and
refusal follow the fill as before. So a flood meets the same prices, but its effect ends within hours, and a range that stays below the rate never refuses a key. With 16,384 ranges,
the reference workload needs a thirteenth of that rate.

**The ring still grows.** By calculation, a year of that workload adds 246,000 headers to each range, against 3,000 live records: about 110 MB of disk and 70 MB of memory for a peer with 3.5 slots,
and 32 MB for each copy to a new member. The target of twice the live data is missed by far. A member's burst starts full, so rotation lets a flood that pays the work add up to about 21,000 keys a day.

## A range that is years old

A review with real sizes found one more use of the old count: **a member stopped fetching in anti-entropy once tombstones had filled the cap.** A test now takes a range beyond the cap through a write, a repair and a handoff.

The same test passes with a million tombstones (simulated, a group of 4). Each costs a member 100 bytes of memory and 123 of disk, and 240 bytes of traffic for each copy. If the reference workload deletes as many
keys as it creates, a peer holds 860,000 more each year, however the ring splits. By calculation, with 0.4 copies for each slot and hour:

| Age, years | Memory, MB | Disk, MB | Mean upload for copies, kB/s |
|--:|--:|--:|--:|
| 1 | 86 | 106 | 23 |
| 3 | 260 | 320 | 69 |
| 5 | 430 | 530 | 115, of a default limit of 125 |

So no range refuses keys, but **that workload outgrows the upload target within months, and the upload limit in about five years.** Forgetting is needed before then.

## What forgetting needs

The model has a counterexample without any one of these rules.

1. A vote for "absent" carries the floor, and counts for no version below it.
2. Members refuse a write below the floor for a key that they lack.
3. They forget only what is in a checkpoint that every voter has applied. Otherwise a member that missed the deletion spreads the value again.
4. A merge without a checkpoint takes a record below the floor only from f + 1 sources, because an old live record and a replayed one look the same.

Rule 4 changes recovery, which takes the union of its survivors. The model also leaves out three things. Signers of checkpoints and certificates accept entries that they lack, and would have to refuse
those below the floor. Blobs and records signed offline have sequence numbers that are no timestamps, so rule 2 would refuse them, which breaks released programs. And clients and watches remember
the tombstone as the lowest version that they may return. That is a change to every safety rule at once, and each mistake is a rollback. A record format with a signed creation time should come first.

## A cap after all

Forgetting is still not built, and only it or a cap bounds a copy: a new member needs every tombstone, so an index on disk would bound the memory and leave the traffic.
Without a cap, a flood that pays for one key in 10 s adds 3 million headers to a range each year, until no handoff ends and its *saved* records are lost. Refusing new names is the smaller harm, and an operator can raise a cap with a release.

So a range refuses new names at 2^20 headers, fences included. Blobs and inboxes, which free their space, are refused at twice that. Existing names stay writable and deletable. Ranges split at a sixteenth of it while peers have slots to spare.

| For each slot, from the costs above (computed) | Before | At the cap |
|---|--:|--:|
| Memory | Unbounded | 105 MB |
| One copy to a new member | Unbounded | 250 MB |
| Mean upload at 0.4 copies an hour | Unbounded | 28 kB/s |

Deleting the 262,144 live records adds a quarter. A writer who then gives every name a fence and an abandoned promise can triple it, and colluders add what they can [in a recovery](../README.md#an-attackers-work-has-no-tight-bound).
The price is the one for which the cap was rejected at first: the reference workload reaches it in about four years, with 16,384 ranges. `TestRangeAtItsHeaderCapRefusesOnlyNewNames` is the test.

# Exports, and the loader of a reset

## The problem

At fa62737 an operator could back up a network only by stopping every daemon, and could restore it only into the same identities. A range below 22 members could
only be discarded. `ring reopen` also decided from samples of the group's health: a group that served for 2 s between two probes was discarded, and then saved
writes that were lost. [Resets](resets.md) replace the protocol. This entry is about the operator's side: how records are read, kept and loaded, and who decides what may be lost.

## Reading a range

| Option | Cost | Decision |
|---|---|---|
| An export protocol of its own, with a supervisor's token | Two message kinds, a handler and a token that needs the supervisor | Not built. A member already lists its index to anyone who asks, because a newcomer is a stranger to it. A token would protect nothing |
| Merge 43 members into an empty store | Each lists all keys, 56 bytes for each record: 8.7 times the data at 412-byte records, from 64 members (computed) | Only as the last stage, for a group without a quorum |
| Copy once, and then merge a quorum, as a member does that catches up | 1.3 times the data | Chosen. It needed one callback in `statesync.Merge`, and one case in `GetSourceState` for the loader |

Simulated, with 500 records of 1,000 bytes in a group of 64 with 21 colluders. In each row a saved write was only on 22 honest members, and was found. These are from before the speed work below.

| Colluders | Time | Bytes received | Members counted |
|---|--:|--:|--:|
| Honest | 1.5 s | 0.64 MB | 64 |
| Claim to hold nothing new, or nothing | 1.4 s | 1.0 to 1.1 MB | 64 |
| Supply old or forged records | 1.7 s | 0.78 MB | 64 |
| List 1,024 records of their own | 2.6 s | 2.4 MB | 43 |
| Silent | 7.7 s | 0.67 MB | 43 |

A collection applies a member's rules to what it is given. Without the rule for eras, a colluder could hide a key behind a signed version of a future era, which the reset would then drop.
Without the rule for expired values, it could supply the right version without its value.

Wrong guesses:

- I expected hardly any invented record in the archive, and saw 77 and then 237 of 1,024. A copy takes a record if one member lists it and another supplies it, so a ninth passes in each of its two passes.
  They are validly signed, and any client could have written them, so I corrected the test's bound and left the rule.
- A loading group answers comparisons like a serving one, so the first version reported its empty range as complete.
- A key without a route made the walk give up on the rest of its prefix. It now skips only as much as the smallest known range.

## The archive

Blocks of 256 records, each with a CRC that is seeded with its offset, and a manifest at the end. A writer thus holds only the ranges in progress, which finish in any order, and a loader reads only its
prefix. A store directory as the format would have needed no new code, but its index takes 100 bytes of memory for each record, and 50 GB are 25,000 open files (computed).

The command never overwrites an archive, since an incomplete export would replace a good one. It writes an incomplete one and exits with code 4: the survivors' records may be the last.

## What the loader saves

| Option | Why not |
|---|---|
| Nothing: every rerun signs a new reset | It works, and is what happens when the state is lost. But each attempt takes 42 bytes of a list of 40 KiB for ever, and repeats the finished ranges |
| The exported records too | The sealed members keep them until the new group serves, so they are durable already |
| The key, the signed list, each draft, and a mark before each opening | Chosen |

The mark came from a review of the code, before any test. A run is killed just after it has sent the opening. The group opens, and the old members delete their records. A rerun that still sees
the loading route finds no source, and with `--discard-records` it would discard a serving range. With the mark it never goes back to the old members.

## When records may be lost

- **A discard takes two resets.** An era is part of the signed reset and never decreases. If the first poll decided it, members that return a second later could not help. So the first reset keeps the era and only
  seals. The second follows if the export still has under 22 members after the 330 s of the write fence.
- **Members that leave after the export cost nothing.** The first design graded the commit like the export. A group that supplied everything and was then cut off would have been discarded while the loader held its
  records. A short commit now needs only `--members-gone` and the wait.
- **Rollback and discard apply only to named ranges.** The command adds neighbours, and the rest of a group, only without loss.
- **`--discard-records` does not fall back to a rollback,** even with survivors. An old value is a wrong answer, and "unavailable" is not.
- **A new ring has its own flag.** A discard would start era 1, in which no key is ever "not found".

The scenario that lost writes with `ring reopen`, on 34 real peers with groups of 16 and production timing: the members are paused, run for 2 s at 47, 50 or 53 s, and are then cut off. In all three runs the
command sealed, read and replaced the group within those 2 s, and kept all 60 earlier records too. Without the 2 s it discarded the range after 330 s, and the returning members saved nothing. On virtual time, windows of 1 to 250 ms end in a discard without a lost write.

## Found by tests

| Found by | Fault | Fix |
|---|---|---|
| Killing the loader, with its state and the supervisor's store lost | The loader asked the supervisor for sealed groups once, before their members had registered again. It reported "no group", which with `--discard-records` would have lost the range | It asks before each attempt, and signs again if the range turns out to have many groups |
| The campaign | A run added a stalled neighbour and lost its state. The rerun left that range sealed for ever | A run also takes the unfinished ranges of the last reset of its prefixes |
| The campaign | A neighbour stalled after the survey, and lost its orderer without a report | The survey of neighbours runs again at the end |
| Running the manual's procedures | A reset just after a restore of the supervisor sealed a serving range, and then waited 444 s for the registry | It asks whether the supervisor is ready before it signs |

## Speed

One range of 100,000 records (41 MB) in a group of 64, with 128 real peers on four shared cores, on loopback and tmpfs, at the default upload limit of 125 kB/s. All 64 uplinks together would need 5.2 s.

| Step | First version | Now |
|---|--:|--:|
| Export, three alternating runs each | 60.1, 60.8, 62.2 s | 21.2, 20.3, 18.7 s, for 54 MB of datagrams and under 200 MB of memory |
| Export from the 128 stopped directories, one run each | 64 s | 23 s, by opening four at a time |
| Reset, one run each | 227 s | 183 s, of which the load takes 162 s |

The export was idle, not busy. I had given the command an upload limit of 1 Gbit/s, and the transport probes for congestion less often the higher that limit is. Only a probe widens the
window of bulk calls, so it stayed at six. Simulated with 30,000 records, probing during a download took the export from 23.9 to 11.4 s, and copying both halves at once to 7.4 s.
The transport's 32 bulk calls are now the limit: at most 4 MB/s for a whole export (computed).

The load sends each record to 64 members: 3.1 GB, 58 s of the loader's processor time, and about 7 s of each member's. The 162 s are those members sharing four cores. On separate machines the loader would be
the limit, at about a minute (not measured). Not built: letting members pass records on, skipping those that a member already holds, and copying a serving range before its seal. An archive of 50 GB was not timed.
On a simulated uplink of 100 kB/s, the load's window reaches 82% of the link.

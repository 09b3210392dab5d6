# Statements through collectors

All figures are simulated, except the first.

## Problem

In `reference.toml` with 500 real processes, `update`, its relayed copies and `pull` were a fifth of all datagrams. Each
member sent about 7.6 statements per epoch to 63 others: 2.6 reports, a round, a prevote, a precommit, a ready statement
and a retirement. The goal was five times fewer datagrams and bytes, and no longer write pause.

The measurements use `reference.toml` with 256 peers, shortened to 600 s, all of it storm, with 20 records and 0.02 lookups
a second per peer. A run has about 30 epochs. The write pause runs from the 22nd freeze to the 43rd activation.

## Options

| Option | Datagrams per phase, estimated | Verdict |
|---|---|---|
| All-to-all | 4,032, and 1,700 relayed | The old design |
| One collector | 256 | It uploads 190 kB, 4 s on the slowest uplink, and one colluder stops the phase |
| 8 collectors, each for an eighth of the recipients | 704 | Chosen. Each uploads 24 kB, the burst of the upload limit |
| The same, with two collectors for each recipient | 900 | Not built: it doubles the forwarded bytes also without an attack |
| Aggregated signatures | | Not built: a second signature scheme. Without it, 43 x 64 bytes per member and phase are the floor |

Collectors are anchors, so no statement needs a relay. A batch leaves out repeated claims, is cut into datagrams that
can each be used alone, and is verified at once. Other members verify 43 signatures per phase instead of 63.

## Result

The commit "Send statements through collectors" against its parent. Traffic is in MB / thousand datagrams. `relay` includes
all other relayed messages.

| Seed | `update` | `relay` | `pull` | Pause p50, s | Write p99, ms | Lookup p99, ms |
|---|---|---|---|---|---|---|
| 1, before | 230 / 1,019 | 110 / 489 | 6.3 / 33 | 1.10 | 1,250 | 1,930 |
| 1, after | 86 / 226 | 39 / 199 | 3.3 / 20 | 0.86 | 1,050 | 1,570 |
| 2, before | 226 / 1,038 | 89 / 397 | 6.2 / 33 | 0.91 | 825 | 700 |
| 2, after | 71 / 192 | 29 / 150 | 2.9 / 18 | 0.76 | 641 | 1,150 |
| 3, before | 191 / 879 | 75 / 337 | 5.5 / 30 | 0.86 | 1,090 | 526 |
| 3, after | 75 / 203 | 28 / 151 | 3.2 / 20 | 0.91 | 819 | 1,150 |

`update` has 4.7 times fewer datagrams and 2.8 times fewer bytes, so the goal is missed. Half of the remaining bytes are
reports, which every member needs whole. Lookup p99 rose on two seeds of three; it rests on about 30 lookups a run, and we
did not find the cause.

## Each change's own gain

One run each, on seed 1. Other work was merged between them.

| Change | Effect |
|---|---|
| Collectors and packed batches | `update` 253 MB / 1,089 to 112 MB / 262. Pause 1.19 to 0.97 s |
| No pull for 600 ms after a vote, and none for rounds once frozen | Replies to pulls 37 to 10 MB. Pause 0.97 to 0.85 s |
| Polling other collectors, and collectors in round 1 only | See below. Without an attack, `update` 86 MB / 226 to 96 MB / 257 |

## Wrong guesses

- **Pulls and a broadcast after 3 s would be enough against withholding.** Colluders are reachable, so 15% of the peers
  hold about 40% of the anchors. A member with an honest collector has its quorum and never broadcasts, and the others
  found the votes too slowly at random members. A collector has every vote, so members now poll two of them.

  | 15% colluders with `stall_coordination` and `drop` | Pause p50 / max, s | Highest round | Recoveries |
  |---|---|---|---|
  | All-to-all, seeds 1 and 2 | 0.58 / 1.45, 0.73 / 1.76 | 4, 2 | 0 |
  | Collectors with random pulls, seed 1 | 3.20 / 9.74 | 7 | 1 |
  | Collectors with polls, seeds 1 and 2 | 1.19 / 2.12, 1.59 / 2.57 | 4, 3 | 0 |

  So this attack still doubles the pause. A subscription to a collector that has answered would remove that; it is not built.
- **Collectors would forward late ready statements while the proof is long.** A collector shortens its own proof first,
  and then stopped. Members with a long proof now pull the rest.

Campaign groups have 4, 7 or 10 members, and only the last use collectors. With `minCollectingSize` set to 4, seeds 1 to 200
passed too.

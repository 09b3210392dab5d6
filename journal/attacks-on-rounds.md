# Attacks on shared rounds, write leaders and the directory

A model that wrote none of this code read it, and staged each weak step. It found no wrong answer, lost write or crash. Figures are simulated, with one seed, unless marked.

## What broke

| Attack | Effect | State |
|---|---|---|
| Helpers invent the votes of their shares | With four such monitors, the median put of 1 kB took 2.7 s instead of 0.6 s, for good | Fixed, see below |
| Reads fill a monitor's table of 4,096 | Four outside identities, with 3,000 datagrams a second for each monitor, failed 12 of 24 lookups | Fixed in 2fe8fe06, and retested |
| A client asks a leader for one vote, and then sends the same read through an entry | The entry accuses the honest leader | The same |
| Two reads with the same 4-byte ID (2^16 hashes), and a disclosure | The same, for 30 minutes | The same |
| A client names a share by an unknown `Ref`, behind a promise, or for a record that the monitor holds | After 10 minutes, only 8 to 10 of 16 members store the honest monitor's writes without work | Fixed, and retested at 07861471 |
| A near referrer names its own hosts, which claim a hold of 600 ms | The lookup takes 1.72 s instead of 0.2 s, in 128 groups. Seven other lies cost at most 140 ms | 0.52 s since 52b18d0c |

Reported from reading alone: a key without a quorum delays its whole pooled round, and a collision of the 2-byte checksum lets a client exclude honest voters.

## Forged shares

A leader could not verify MACs, so it counted invented votes and rated their helper as good. Colluders are the fastest, so every leader, also that of a retry, chose them again.

| Option | Result |
|---|---|
| Random helpers | Not built. It slows honest writes, and the omitted members still put honest senders into debt |
| The leader repeats one copy, and compares the MACs | Not built. It leads about one write a minute, so it would learn too slowly |
| The client reports invalid MACs | Not built. Any client could frame a helper |
| **Two bytes of each MAC are for the leader** | A forged vote becomes a withheld one. They cover the client's six bytes, so a helper cannot alter those. A guess at the client's part now passes with 2^-48 instead of 2^-64. A helper's copies grow by the leader's ID |

A helper also kept its rank by delivering just over a quarter of its share. It now needs three quarters of the running members.

| 40 puts of 1 kB: median and maximum, s | Before | After |
|---|--:|--:|
| No faulty helper | 0.58, 0.66 | 0.58, 0.66 |
| Four forge | 2.71, 3.67 | 0.60, 0.87 |
| Six forge | 2.44, 3.40 | 0.60, 0.87 |
| Six deliver a third | 1.13, 2.34; 20 missed copies | 1.00, 1.78; none |

`BenchmarkPut` takes 1 to 3% more bytes, and its medians moved by at most 7 ms. `BenchmarkWriteGoodput` stays within 6% at 40 and 200 offered puts a second.
A helper that withholds part of its share still costs a second before it is replaced, and one that omits a quarter is not noticed.

The first experiment showed no effect of four forgers. Its leaders had measured their round trips before the colluders became fast.

## What held

- A tag covers the challenge, the keys, the kind of read and each vote with its `Ref`. With the subject removed from the digest, `TestForwarderCannotReplayOrAlterVotes` fails.
- Each attempt draws its challenge in the callback that closes its reads to later callers. A secret is disclosed only after all of them have ended.
- An attempt allows 8 guesses for each member, so 176 against the 22 holders of a write: 4e-8. The stated one in a million thus covers 24 attempts. Only the timeout limits those.
- A member acknowledges a header only if it holds that version with its value, and the digest tells the two writes apart.
- 100 campaign seeds passed with the new tactics. Their groups are too small for helpers: `partial_share` acted 5 times and `forged_share` never, against 3,064 for `omitted_values`.

**Real processes:** 100 peers in four groups of 64, over half of them behind firewalls, on three shared cores and tmpfs. Three devices read and wrote 200 unevenly used names for 240 s.
Up to 25 peers were killed or paused at once, six restarted with old or empty disks, and devices were paused. The tester's checker tested P2 to P4 and P7, and rejected three corrupted records.

| | 3af1a0c8 | With the fixes of reads and helpers |
|---|--:|--:|
| Answers, single and in batches; unavailable | 11,130; 27 | 10,575; 24 |
| Saved puts; failed | 734; 2 | 740; 4 |
| Large values with shared prefixes, all read back | 22 | 21 |
| Unavailable of 200 final reads | 0 | 2 |
| Violations and crashes | 0 | 0 |

Other tests saturated the cores during both runs. One range of the second was recovered twice after the last fault, and the cause was not examined.

## Review of changed tests

| Tests | Verdict |
|---|---|
| `TestForwarderCannotReplayOrAlterVotes`, `TestReadSurvivesInvalidMACsOfNearestMembers`, `TestClaimsOfForwardersCostNoMoreThanSilence`, `TestFalseReferralsDoNotOutrankHonestOnes`, `TestReadSurvivesFalseReferrals`, `TestFormerMembersCannotFeedRetiredRoutes`, `TestWalkFetchesOnlyTheLastRoute`, `TestGetNeverSharesEarlyVotesThatPrecedeIt` | As strict. None had a false entry that answers, so `TestFalseEntriesThatAnswerCostBoundedTime` is new |
| `TestWriteReplacesBusyForwardersWithinItsFirstRound`, `TestOverloadedClientKeepsItsGoodput`, `TestRefusedClientHoldsItsReadsBackAndThenFinishesThem`, `TestFloodOfValueRequests*`, `TestForwardingIsLimitedPerSource`, `TestMeasureRateReportsEachKindOfLookup`, the replacement of the test of fingers, and the two tests of hints | As strict or stricter |
| `TestLeaderAvoidsMembersWhoseVotesAreOfNoUse` | As strict for the invented versions and tags that it stages. It bounds the sum of the queries, and the old test each member's |
| `TestDelegatedReadAsksLittleMoreThanQuorum` | 20 datagrams looser by design, with the same bound on the members |
| `TestLookupInAnIdleGroupTakesOneRound` | **Looser:** 128 instead of 115, and its colluders were removed when it measured 130 |
| `TestViolationWithTooManyColludersIsNotAFailure` | **Looser:** a lost promise now suffices, so it no longer shows that the checker sees a lost write |
| `TestMembersServeFloodedKeyIfAllAggregatorsAreDead` | **Different:** its flood is twice as fast, but starts no rounds |
| `TestSaturatedUplink*` | Same assertions, but a link delay and not the uplink now makes the query slow |
| `TestRunAnswersEveryLookupWithTheDirectory` | Acceptable: 250 of 256 rows |

The two replaced scenario tactics were not reviewed.

# After its own outage, a client asks only a dead entry point (open)

**Found by** a model tester, on real processes. It breaks P5, P6 and C3, and gives no wrong answer. Commit ee4d0d63 has it too.

**Symptom.** A client with one get and one put a second lost its link for 15 s. All its calls then failed for up to two minutes, mostly with "timeout with no query sent", while other clients were served.
The group had 16 members, of which 9 were behind firewalls and 4 or 5 public ones were dead. It showed in 5 of 10 clusters.

## Cause

Traced on virtual time. Three reactions to the outage combine:

1. Each write that gets no answer marks its leader as a failed forwarder for two minutes (`rateForwarder`). Soon all running monitors have that mark. `rankEntries` puts marked entry points last, and otherwise keeps a fixed order. A dead entry point gets only the shorter mark for a missing answer, which moves it at most among the other marked ones. So the same dead entry points stay first.
2. Unanswered reads raise `ackDelay` to its limit of 2 s, so the client takes the network for congested. A read then asks one entry point, replaces none, and waits 4.1 s. The value does not expire, because each unanswered read renews `ackMeasuredAt`.
3. The range's read window has shrunk to one round, and new reads precede retries. Only a retry would choose another entry point, and none is admitted. Writes wait behind the reads for their probe.

In one trace, the client's first 25 reads after the outage all went to three dead members. It recovered when the marks of step 1 expired.

**Wrong guesses.** The tester suspected the probes of three members, or dead relays. Neither takes part, and the quorum need not be bare: one dead monitor suffices if it is the client's first entry point, also in a group of 64.
Firewalls matter only because a client reads from a public group directly, without entry points. Our first reproduction killed the members 15 s before the outage, in a group with relayed monitors, and recovered within 9 s.

Seconds from the reconnection to the first successful read, on virtual time, with a group of 16 and 24 seeds:

| Dead entry points | Puts in the outage | Time |
|---|---|---|
| 0 | 8 | 3 |
| 1 | 0 | 3 |
| 4 | 0 | 24 |
| 1 | 8 | 106 to 109 |
| 4 | 8 | 123 to 126 |

## A fix that is not applied

The cause was found after the last change to the product. We measured these changes in the tester's scenario with complete peers on virtual time: 96 outages, with 12 seeds.

| Change | Median (s) | Maximum (s) | Over 30 s |
|---|---|---|---|
| None | 42 | 115 | 48 |
| A: a leader that has not voted gets no mark | 18 | 28 | 0 |
| B: after an unanswered read, the next one shuffles its entry points | 9 | 58 | 8 |
| A and B | 9 | 75 | 2 |
| B, and that read asks three entry points | 5 | 10 | 0 |

Lowering `ackDelay` after an unanswered read of one entry point changed nothing. A would also let a colluder that drops writes silently stay a preferred leader.

The last row is the candidate. `measureAckDelay` records whether any entry point replied. If none did, `chooseEntries` shuffles them, and `countEntries` returns three outside a burst.
With it, the test below takes 4.6 s. In the tester's script on real processes, all clients of four clusters were served at the first check, 15 s after each of 16 outages.

**Its cost is not measured.** Saturated members also leave reads unanswered, and would then get three requests instead of one. It needs the overload and storm scenarios before it is applied.

**Tests.** `TestKnownBugClientAsksOnlyADeadEntryPointAfterItsOwnOutage` is the expected failure. `TestClientResumesSoonAfterItsOwnOutage` has its two controls.

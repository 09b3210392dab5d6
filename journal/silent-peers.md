# Traffic to silent peers (N37)

**Problem.** A model tester cut off a third of 130 one-core machines. Relays, pings and membership rose from 1.3 to 22 datagrams per peer-second, and ranges with a quorum stopped too.
Each caller had its own backoff or none, and a relay forwarded everything to a peer that had sent nothing for minutes. **This is only partly fixed.**

## Method

All figures are simulated single runs. The partition cuts off a third of 400 peers in four groups for 130 s, with 50 peers on each rented core. A temporary patch counted each datagram by its first message,
its path, whether it arrived, and whether the sender had already had a timeout from that peer. Seed 1 served for tuning, and seed 2 did not.

## Decision

The transport decides, in `silence.go`. After three unanswered requests and 3 s without a datagram, a peer gets one transfer and one ping in an interval that doubles from 0.5 to 8 s. Callers see loss, which they handle anyway.

- **Attempts count, not timeouts,** because hedging callers cancel most calls before their timeout.
- **The ping tells a slow peer from a dead one.** An overloaded peer refuses requests without a reply, but answers pings. Its pong transmits the waiting calls.
- **Each path needs its own evidence,** so a false contact or a faulty relay silences no other path. No peer's claim enters the rule.
- **One return makes all trials due,** at most every 2 s. That ends a partition in two round trips. A colluder can cause it, and gains one trial for each silent peer.
- **Pings and heartbeats always pass,** so failure detection has the evidence that it had. The supervisor and the loader of a reset suppress nothing, since their calls decide what is lost.

## Each change's own gain

Datagrams per peer-second during the partition, unless a row says otherwise.

| Change | Before | After |
|---|--:|--:|
| Trials, without the ping, seed 1: to peers with an earlier timeout | 4.0 | 1.7 |
| The same: forwarded by relays | 3.6 | 2.2 |
| No challenge to an address that the trials test (an earlier, wider rule) | 0.60 | 0.09 |
| Invitations back off from 15 to 40 s, with their replies | 1.44 | 1.18 |
| An arbiter repeats a passed sample after 20 s: samples in 45 s, in a test | 10 | 3 |
| A list is sent only if it is newer: `list_reply` in a storm with false claims, in runs that also differ in other ways | 0.56 | 0.02 |
| Random peers are asked once in half a lease: messages of a peer in a supervisor's outage of 10 minutes | 34 | 26 |
| Checks of a departed peer's version in 9 minutes | 9 | 1 |
| Requests of a repeated discovery | 4 | 1 |
| A relay reports the wait for its processor: of 82 datagrams, those that take the busy one of two, in a test | 10 or more | Under 10 |

The first five together, seed 2:

| | Before | After |
|---|--:|--:|
| To peers with an earlier timeout | 5.0 | 1.6 |
| Relays, pings and membership | 13.9 | 9.9 |
| Copies | 9.4 | 13.4 |
| All | 43.2 | 39.6 |
| Lookups answered in the three ranges with a quorum, % | 90, 96, 65 | 98, 100, 86 |
| Outage of the range without one, s | 92 | Over 120 |

That range has 35 survivors and waits for a late order. With all changes here and those made meanwhile to reads and copies, it took 58 s, and 84% of all lookups were answered instead of 68%, at 38.9 datagrams.
Seed 1 stayed at 90% instead of 91%.

The detector also caches its members by slot, and a link moves to the front of its table at most every 10 s. Those two took 1.6% and 3.4% of a simulated storm's profile. The gain was not timed.

**Cost.** A peer that returns and sends nothing is noticed up to 8 s later. A peer that refuses all requests gets a ping every 3 s. A passed sample of an arbiter counts for 20 s instead of 5, but never for a later request.

## What failed

- **Omitting the challenge after any unanswered request.** It also finds an overloaded peer, whose callers otherwise stay on relays. Reads beside a flood then failed on 12 of 15 seeds instead of 3.
- **Trials without the ping.** Clients backed off from a server that only refused work.
- **The total would fall by what is saved.** Copies take whatever a saturated core has left.

## Open

`TestKnownBugPartitionOfBusyMachinesFailsLookupsOnTheLargerSide` still fails: with the changes to reads and copies, eight seeds answer 19 to 71% instead of 0 to 85%. Its core carries 8 datagrams per peer-second, and the calm load takes 5. During the partition,
reads and votes take 2.5, copies 1 to 1.5, route searches 0.8 and membership most of the rest, and the group often needs a recovery. With a slowdown of 40 instead of 52, the worst seed answers 89% instead of 21%.
The target of 24 datagrams needs fewer copies, and fewer probes when a partition begins: every member still pings every missing one up to four times. No real run was made.

**Tests.** `silence_test.go` and `TestCallsLeaveARelayWhoseProcessorIsBusy` in `transport`, `TestInvitationsOfASilentCandidateBackOff`, `TestArbiterRepeatsAPassedSampleRarelyAndSamplesAnewForANewRequest`,
`TestListRequestGetsOnlyANewerList` and `TestRepeatedSearchesForTheSupervisorAskFewRandomPeers`.

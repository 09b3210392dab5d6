# Logins on busy machines (issue 51)

## Problem

In a real run of 13,500 peers on 270 one-core machines, logins were half of the lookups over 1.5 s. One of 232 keys had a median of 3.0 s on a machine that was 70% busy. The process was computing, and got only the machine's idle rest.

## The floor

A profile of simulated login clients with real cryptography, on one core of a 2.8 GHz Xeon, for each key:

| Work | ms | Needed |
|---|--:|---|
| 48 key agreements: 43 tags, the links, and retries | 2.3 | 2.1 |
| The certificate of one step, while no supervisor runs | 1.4 | 1.4 |
| Two other signatures, decoding, 18 datagrams without their system calls, allocations | 1.0 | About 0.3 |

Nine real peers that logged in among 150 processes confirmed it: 38 to 41 lookups took 190 to 250 ms of processor time, of which key agreements were 59%, with a supervisor running. Starting the process took 15 ms, and registration nothing visible.
So a key needs 2.4 ms, or 3.8 ms in an outage, and we are within a quarter to two fifths of that. With a quarter of a core, 100 keys take 1.0 to 1.5 s and 250 keys 2.4 to 3.8 s, after 0.2 s for the referral (computed).
**No scheduling meets 2 s for a large login there.** What remained was waste, and timers.

Proofs are not the waste. In a simulated storm of 24% without a supervisor, members shortened each to one step within seconds, until 20 members had been replaced.

## The model

A temporary build of `scale` put only the clients on rented cores, which were 50 to 100% busy, with stolen time, a charge for each key agreement and signature, and a step in most proofs. 5 to 10% of the members were dead.
Its groups have had under 20 s of load, so they trust forging leaders more often than real ones. All figures below are simulated, from one or two seeds, and differences under one point are noise.

## Changes

| Change | Its own effect |
|---|---|
| The fragments of a reply that awaits a challenge stay in order | A short last fragment fitted the credit and overtook the others, so 44% of the routes were fetched and sent twice. 12.6 instead of 14.3 datagrams received for each key; over 2 s: 6.7% instead of 8.8% |
| A login's own backlog counts once in its timeouts, not four times | A dead first entry had been replaced after up to 1.8 s. Over 2 s: 1.0% instead of 1.7% on the faster 60% of the machines, and 3.9% instead of 7.0% on the next quarter |
| A route is requested once, and a late reply counts | 1.35 instead of 1.58 requests for each key; latency unchanged. The only failed login of the real run ended with "no route", probably because it reached its replies after their 2 s |
| A bootstrap peer's row ends all searches in its group | 81 instead of 140 reads for three keys in each of 64 groups (a test). With 512 groups it can save 9% of a login of 100 keys, and 19% of one of 230 (computed) |
| The usual result time decides between two claims, and limits a single one | Real traces had hedges at 1.55 s and timeouts at 3 s, which is what a colluder claims. The model shows no difference; a test does |
| Forged results from two entries end the attempt | Real traces waited 0.7 to 1 s for a third entry. Only a test shows the gain |
| No search in the first 2 s of a route that two entries have confirmed | Real retries started searches of 10 to 20 datagrams, because a delegation has no votes before its result. Only a test shows the gain |

The last two give colluders nothing new. Two of three entries could already shorten the timeout by their claims, and two votes already postponed the search.

Ten real logins of 40 keys among 150 processes had a p50 / p99 of 626 / 3,410 ms with the first two changes, and 717 / 1,070 ms with all. That is one run each, and changes to rounds landed between them.

## What failed

| Attempt | Result |
|---|---|
| Padding, so that route and record take one round trip, and slower searches on a saturated machine (5a0b98bc, reverted) | Single lookups on machines with a queue below the sockets: 3.0% instead of 4.1% over 2 s. Then the real run showed that there is no such queue |
| A queue for verifications: datagrams first, then keys that can end, then other proofs | 22.1% over 2 s, before and after. Proofs are verified while the rounds run anyway, and the keys already ended one by one |
| Two entries for each key up to 200 keys | 23.3% instead of 22.4%: the datagrams cost what the retries save |
| Referrals of a burst include the load signal once | Fewer late first queries, more requests, and the same tail |
| The wait for the route restarts at the challenge | No difference |

| Not built | Reason |
|---|---|
| One challenge for a burst | Groups share almost no members, so it saves only the key agreements of retries, 6 to 14%. A read's ID and its disclosure depend on its challenge |
| Key agreements during the hold | The 43 voters are unknown, and all 64 cost half as much again on a machine that lacks processor time |
| Sending only the steps that the requester lacks | Most proofs have one |
| Tags of the base's members in place of the certificate's signatures | It could save 1.2 ms in an outage. But tags would have to cover the configuration's hash, and the route would be unproven for later reads. It needs a model and a review |
| Rows without overloaded monitors | A source knows the load of one of the 64 groups of its page, a row is 25 minutes old, and colluders would pass on marks that leave only themselves |

# The cost of keeping groups alive

All figures are simulated on tmpfs, with `simulate scenarios/peak_and_storm.toml --peers 102` and seeds 1 to 3 unless stated. Rates are datagrams sent per honest peer-second.

## Problem

With 13,000 real peers, copies, anti-entropy, membership, pings and their relays took about 6 when calm and 16 in the storm's worst minute. The floor is 1.6 and 6.2, and the target 4 and 10.
Two groups have their copies in a few minutes, so their worst minute means nothing. We use the mean of the storm, which a large ring's worst minute exceeds by about a quarter.

## Result

| Cause | Calm, before | After | Storm, before | After |
|---|--:|--:|--:|--:|
| Record batches of copies | 1.7 | 1.5 | 5.2 | 4.5 |
| Pushes, fetches and all record requests | 1.8 | 0.7 | 2.6 | 1.7 |
| Comparisons | 1.1 | 0.4 | 1.8 | 1.1 |
| Pings and heartbeats | 0.9 | 0.9 | 1.6 | 1.6 |
| Statements, checkpoints, invitations, leases | 0.5 | 0.6 | 2.3 | 2.3 |
| Their relays | 0.3 | 0.3 | 0.8 | 0.9 |
| **Total, by seed** | 4.8, 7.5, 6.3 | 3.1, 5.9, 4.1 | 16.2, 13.8, 12.9 | 11.2, 13.1, 12.0 |
| Slots replaced in the whole run | | | 38, 40, 28 | 37, 43, 33 |

The colluders had the same upload in both builds, which [buys them fewer records](write-debt.md#the-rule) now.

**The storm misses its target.** Other changes arrived between the two builds: shared rounds refresh fewer links, and the colluders are no longer ignored as forgers. An epoch still costs far more than
its statements, of which the five certificates are only 0.2: under the tactics a handoff takes 4 to 12 s, and pulls, comparisons and downloads repeat meanwhile.

## Each change

| Change | Its own gain |
|---|---|
| Wide fragments of 1,400 bytes for state transfer | Record batches have 1,292 bytes a datagram instead of 1,081: 16% fewer |
| Batches of 32 records from fast sources | 1,316 bytes a datagram, and half of their requests |
| Trains: a fast uplink sends a batch at once | Not measured by itself. `bulk_train` of the processor study saved 12 to 18% of the processor time during copies |
| Sessions every 30 s, which list only what two partners hold, and do not repeat before a handoff | Comparisons fell from 1.06 to 0.44 when calm |
| [Write debt](write-debt.md) | About 1 |
| A lease renewal asks 28 members, and the others only if those fail | 0.70 to 0.39 during a supervisor outage |
| A full probe only before the first report | Not separable from noise |
| Pruning needs eight times the rare keys in the first 14 s | Key filters fell from 0.4–1.8 to under 0.5, together with the return of pushes |
| A sketch replaces the copy of a nearly current store, and the second pass | A restarted member votes after 2.2 s instead of 5.5 (median of 80, `restart_in_storm` with 128 peers, two seeds) |

We did not build copies by prefix. With batches of 32, listing and requests are 0.10 datagrams for each record, and prefixes would make that 0.05 (computed). Keys cannot be shortened instead, because those of an inbox share their first bytes.
We also kept the batch of four failures for an epoch: six would save about 1.5 (computed), and spend slack.

## Wide fragments

Raising every datagram to 1,400 bytes would make lookups time out behind a VPN that drops them. So a request of a state transfer asks for wide fragments, and the reply is the test of the path: its last fragment is small.

An earlier patch with larger fragments had failed `TestTrafficAdaptsToTheAvailableUplink` and campaign seed 200 of fa62737. Neither was a bug of that patch.

- **The uplink test holds only for its own seeds.** The unchanged code fails some case on each of 12 other values of `POLLEN_TEST_SEED`, 25 cases in all, and the present code 26.
- **`bufferbloat` is a real flaw of the controller**, which the patch showed on 12 of 12. When a decrease lands near the link's rate, two pings are late by the same 60 ms. `isDelayConstant` takes that for the
  household's traffic and restores the full rate. We first blamed the serialization of one datagram, and three fixes for that did nothing. Requiring 105 ms there cures it, but one jitter case then fails, so it is not in.
  A source now sends wide fragments and trains only after a probe behind a burst has met no queue, which leaves slow uplinks as they were.
- **Seed 200** has a group that never reached its size of 7. During a partition, a recovery kept 4 slots, and the next epoch shrank it to the two honest members and the colluder on one side.
  That is [a partition that hides all other peers](shrink-in-a-partition.md), and the patch only changed the timing.

## Lookups against copies

A learner's copy has a third of the upload share of reads, and its rate falls from 1,200 to 100 records a second as the learner's core goes from 30% to 85% busy. A group waits at most 60 s for its learners, and 10 s once it is low
on slack. They then become members, whose copies have no such limit. So no new signal says when copies go first.

A group that is low on slack also extends its timeouts by 8 times the load signal instead of 32. The cells count the seeds on which a saturated group of 16 lost its majority (`saturated_storm.toml`).

| Variant | 9 crashes in 150 s | In 90 s |
|---|--:|--:|
| Before | 5 of 32 | 6 of 8 |
| A quarter of the extension in the detector only | | 7 of 8 |
| **A quarter while slack is low** | 1 of 32 | 5 of 12 |
| The same from the first failure on | | 4 of 12 |
| While slack is low, and members then refuse new reads and writes on a busy processor | | 6 of 12 |
| **While slack is low, and sources do not refuse learners** | 1 of 32 | 6 of 12 |

Refusing lookups gained nothing, because the core is shared and a refusal costs about as much as a vote. Sources that refused learners on a busy processor stretched the copy of 120 records to 50 s, during which further members
crashed, so that is gone too. The remaining losses are races: the last epoch is decided with exactly a quorum alive.

**A mistake:** the learners' class counted as upload utilization, so a monitor that supplied a copy held and declined reads. Real machines showed it as a tail that began with the copies.
With one group on 128 peers, the storm's worst p99 fell from 2,020 and 1,210 ms to 765 and 678 (two seeds, with other changes in between).

The rest of that tail came from thin uplinks, whose pacer assumes 1 Mbit/s until its probes have met a queue. A learner's copy now gets a quarter of the rate until a probe shows a fast uplink, and a learner stops asking a
supplier that took over half a second. Together they lowered the worst p99 of that scenario from 1,220 and 725 ms to 540 and 663 (two seeds). We did not measure them separately.

## Bytes

Copies need fewer datagrams, but no fewer bytes. In `storm_gradual` with 128 peers, a copy took 10,800 datagrams and 11.8 MB before, and 8,800 and 12.0 MB after (seed 1). The storm's mean upload was 7.5, 7.9 and 8.9 kB/s
before, and 9.6, 8.2 and 8.1 after. Seed 1 replaced 26 members before and 32 after. Membership and relays have grown by about 0.25 kB/s, which we did not trace.

## Not measured

We simulated no range above 15 MB. A list of a sixteenth of 54 MB exceeds the first timeout of a comparison, and a throttled copy of that size outlasts the group's wait of 60 s (both computed). The copy then ends at full speed.
`restart_in_storm` passed with 128 peers and free computation on two seeds, before and after these changes. It was not run on saturated processors.

# Several supervisors that agree on nothing

## Problem

One supervisor was a single point of failure for writes. An operator had two hours to restore it, a restart beside ordinary churn refused writes for over 95 s in two of four runs, and one process failed at a million peers.
Since [named orderers](named-orderer.md) and [resets](resets.md), safety depends on nothing that it remembers, so its state can be a cache. A design study had rejected Raft, which loses committed orders when a replica
returns with an empty disk, and proposed independent supervisors. We built that, with these changes. The rejected options were compared on paper only.

| Question | The study | Built | Why |
|---|---|---|---|
| How many supervisors register a peer | Two | All of up to three, three of four or five, and two of more | With two of three, the loss of two uncovers a third of the blocks, so a third supervisor made two failures three times as likely to stop all lists. Now any two may fail |
| A peer that falls back to a third | | No | The third cannot tell "the others are down" from "I am cut off from them", and would sample colluders that register everywhere: 25% with ten supervisors (computed) |
| Registrations outside a shard | Refused | Accepted, and never sampled | Supervisors can see a dual-stack peer in different blocks, and have different revisions for a few seconds |
| Who supplies a shard | The first live one in its ranking | The signer itself if it can, else any with 90% of the fullest registry | Up to three supervisors then need no request at all. The comparison also catches one that only colluders reach |
| How a sample is divided | In proportion to reported weights | A race of exponential arrival times | Reports are up to 30 s old and count dead peers. In a race they change only the size of a round. It is also exact for a network with fewer peers than a list |
| Failure detection | Heartbeats | Two unanswered polls | After its own pause, a supervisor that counts time believes all others dead, and takes the last range's orders over |
| Saved leases | Avoid the refill | Serve only urgent lists during it | A closed network that restarts as a whole would get a short list of its first peers |

## What the study had not seen

- **Two signers fought.** A supervisor signed a new list whenever a configuration showed a higher number than its own, which is right after a restore. Between two signers that do not reach each other, it would end four terms every
  few seconds. A foreign list now postpones the next by an interval, which also gives a standby its schedule.
- **Equal list numbers.** Both use their clock, or the highest number plus one. Members with two lists of one number derive different successors. Each number is now congruent to its signer's index modulo 16.
- **The last range names one store.** If that supervisor fails, the signer offers its own, and keeps it when the first returns: nobody can recover the handoff between two stores, so there should be few. A quorum of supervisors as orderer would
  remove the window of about 10 s, but needs rounds, since split votes never resolve.
- **Relearning cannot be shortened by asking another supervisor.** The loader stores a reset at A, A loses its disk and asks B, and the loader then reaches B. A would grant leases without the reset. Each waits its five minutes, and the others grant meanwhile.
  Only a supervisor that watches the first create the ring skips that.
- **A removed supervisor is dangerous while its key is accepted.** Honest peers stop renewing there, and colluders do not. It signs no list and grants no lease once it knows. `spec/fence.pml` with `CHANGING_LIST` (7.6 million states) shows that it must be stopped,
  that an added one must relearn, and that the loader must take the list from the supervisors' replies.
- **A peer without a slot never heard of an update.** It calls only its supervisor, which is spared the periodic check: 8 of 48 had not registered with an added one after 15 minutes. The puzzle reply now carries the revision.
- **The warning of the old key relied on an accident.** Groups announced themselves after a key replacement because their lists were revoked. With saved leases they had new ones. A health probe now shows the member's countersignature.

## A wrong guess

We first demanded nine tenths of the weight too. With 48 peers and six supervisors, the one shard of 15 that two failures uncover can hold five, and the lists stopped. Three quarters bound the colluders' share at 6.7%.

## Leases in a congested network

A run with 25,000 peers [collapsed](where-the-time-goes.md), partly through reactions to slowness. A member whose supervisor was late asked all others for a lease, with retransmissions for 20 s and a new round every 5 s. Each failed revision check allowed another.
Now a round starts with three requests, only grants release more, nothing is retransmitted, and one round runs at a time. These are requests for leases, revisions and registrations, per peer and second, in a simulated group of 31:

| Links | Before | After |
|---|--:|--:|
| Calm | 0.035 | 0.035 |
| Calm, without the supervisor | 0.27 | 0.22 |
| 3 s of delay and 30% loss | 5.5 | 0.27 |
| Nothing arrives | 10.4 | 0.26 |

The price is that a fenced member needs three round trips in place of one for the grants of its group.

## The probe

A supervisor's health shows whether members would vote, not what a client gets. `pollen probe` uses two clients, because one would answer from the version that it has written. The monitoring port has no token, since Prometheus
needed a new copy of that after every restore. It runs one handler at a time, at most ten a second for each path.

## Three million peers

We ran `pollen-testnet registration --peers 3000000 --supervisors 10 --shards 18` for 13 minutes on one machine with 32 cores. It was too small: the emulated peers fell up to 478 s behind,
so they missed probes, and the supervisors reported outages. No group had a list yet at the end. **The target is therefore not shown.**

At the end 97.8% of the peers were registered, 551,000 to 590,000 with each supervisor, and each used 4.7 to 5.7 GB. That exceeds the 3.8 GB of a lone supervisor with as many, which holds
8,192 groups instead of 32,768. Their 0.9 cores and 3 MB/s are only lower bounds.

The same machine completes a run with the request rates of a million peers (`--peers 250000 --speedup 4`, commit 40489ec). Each of the 4,096 groups got its lists in time, and no datagram was dropped.

| Each of ten supervisors | Mean cores | Peak cores | Peak upload | Peak download |
|---|--:|--:|--:|--:|
| From the keys alone | 0.8 | 1.4 | 5.6 to 11.1 MB/s | 2.4 MB/s |
| One stays down in a storm | 0.9 | 1.2 | 3.4 MB/s | 1.2 MB/s |

Three times that would be 2.7 cores, 4.2 at the peak, and up to 33 MB/s. That is an extrapolation, and the bandwidth omits the traffic between supervisors.

### One supervisor's share

`--emulate-others` runs one real supervisor with the load that it has among ten: its fifth of the peers, the proofs of all groups, the lists and probes of a tenth, and its part of every other list.
The other nine are emulated, so **the whole network has still not run.** Five cores, tmpfs and loopback, at 76c79d1a; one run each. Bandwidth includes the other supervisors.

| Run | Result | Cores: mean, peak | Memory | Peak upload, download |
|---|---|--:|--:|--:|
| 3 million peers, 32,768 groups | It registered its 600,000 peers in 201 s, learned all groups, and ended its refill after 357 s. **Only 942 lists were drawn** | 1.0, 1.5 | 5.5 GB | 9, 9 MB/s |
| The same rates (`--peers 750000 --speedup 4`), from the key alone | All 8,192 groups got a list | 0.9, 1.6 | 1.4 GB | 13, 10 MB/s |
| The same, while one supervisor is lost in a storm | All got their next list within 1.33 intervals | 1.2, 1.8 | 1.6 GB | 13, 15 MB/s |

In the first run, beside which tests ran at idle priority, the emulated peers reached their memory limit of 8 GiB, and fell up to 112 s behind. The supervisor's socket also dropped 2.2 million datagrams. We take those for the bursts of the lagging peers, since the second run dropped 708, but have not shown it.
The second run, whose report is in c45f0dd7, exits with an error too: the supervisor reported false outages of 83 ranges in the first 70 s, while the peers were up to 19 s behind, and of one more in the storm.

The first attempt needed 14 GB for the peers, because each had a table of handlers of 2 kB.

We repeated both at 269db075, on seven cores of a busy machine, with 24 GiB for the peers.

| Run | Result | Cores: mean, peak | Memory | Peak upload, download |
|---|---|--:|--:|--:|
| [3 million peers](../reports/registration-3-million.json) | All registered within 480 s. **Only 40% of the groups had a list when we stopped it after 28 minutes**, and the supervisor took all its 3,838 ranges for unavailable | 1.2, 1.7 | 6.1 GB | 11, 14 MB/s |
| [The same rates](../reports/registration-share.json), both phases | All groups got their lists, with no false outage | 1.1, 1.8 | 1.6 GB | 16, 8 MB/s |

**So the lagging peers were a wrong guess.** They fell at most 4.4 s behind this time, and the supervisor's socket again dropped 2.2 million datagrams. The rates are not the cause either, since the second run has them.
Something grows with the number of peers or groups, in the supervisor or in the emulation: the first run peaked at twice the datagrams a second. We did not trace it.

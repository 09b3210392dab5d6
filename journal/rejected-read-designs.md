# Read designs that we did not build

At d1df40b a lookup cost 127 datagrams and waited for 43 home uplinks. Before choosing [certified reads](certified-reads.md), we
compared the alternatives in a Monte Carlo model with the emulator's latencies and silent colluders. All figures are computed. The
model has no queues, logins or handoffs, so only its ratios are useful.

| Design | Datagrams per lookup | p99, ms | Why not |
|---|--:|--:|---|
| 43 of 64 votes | 123 | 671 | |
| Reads need 32 votes, writes 54 | 95 | 589 | A sudden loss of 20% stops writes in 95% of the groups, instead of 6.5% |
| Reads need 22 votes, writes all 64 | 73 | 538 | One silent colluder stops a group's writes |
| Groups of 49 | 100 | 648 | Colluders capture a group about once a year, a hundred times as often |
| Groups of 31 | 72 | 629 | 300 captures a year |
| 12 of 16 lease holders | 60 | 742 | It has the clock assumptions and slow writes of certificates, and only halves the cost |
| Votes shared by the reads of 250 ms | 55 | 1,052 | A group gets too few reads to fill a batch, and shared votes must be signed |
| Only reachable peers are members | 123 | 542, measured without NAT | Colluders are always reachable, so their share of the slots rises to 17% |
| Every peer knows all routes | 114 | 541 | The updates cost ten times the upload of referrals |
| Terms of 8 hours | 127 | 713 | Saves 31% of the copies, for 30 times the captures |
| Certificates with 43 Ed25519 signatures | 24 | 496 | Twice the bytes of one BLS signature |
| Certificates with BLS | 20 | 490 | Chosen |

Two storage layouts would cut repair traffic by about 60%. Sixteen full copies break the durability promise, because 33 survivors may
include none of them. Reed-Solomon fragments that any 12 members can decode keep it, but need a new handoff and recovery. They are deferred.

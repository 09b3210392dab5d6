# Range health

**Problem.** With 5 of 8 members killed, lookups failed for 13 minutes while every view said "ok". Health came from leases
(10 minutes) and announcements (three list intervals), and the page had a rule of its own.

**Options**, for 8,192 groups of 64, one probe of each every 20 s, and 300,000 peers. The simulated rows are
`TestProbesFindOneOutageAmong8192Groups`, in which each group has two failed members and four that report a stall falsely.

| Option | Requests a second | Result |
|---|---|---|
| Members report a stall | None | Not built: a group that has lost all members reports nothing |
| A quorum read of each range, or a probe of all members | 17,600 to 26,200, computed | Not built: too much for the supervisor, and a read does not test writes |
| Ask 2, then 8, then all | Not recorded | 45 healthy ranges were "unknown". We had expected 8 to be enough, but too many samples held three faulty members, and the full probes reached their limit |
| **Ask 2, then 8, then 24, then all** | 1,598, simulated | No false alarm. A peer sends 0.005 more datagrams a second |

A sample works because each member also reports what its failure detector sees, so one honest survivor is enough to
enlarge it. Only a count of all members starts or ends an outage. Colluders can therefore raise the cost, or delay an alarm by
a round if the first sample holds only them. Members that answer the probe and refuse real reads count as voters; if that
stalls the group, the honest ones say so and the range is "degraded".

**Time to "unavailable"**, simulated with complete peers in one group, default intervals and 8 seeds each:

| Killed | Seconds |
|---|---|
| 5 of 8 | 5 to 21 |
| 33 of 64 | 10 to 37 |
| 22 of 64 | 10 to 22 on four seeds. On the others the group was recovered after 24 to 26 s, and no outage was recorded |

The replies carry the members' clocks, which gives the supervisor's offset without a further message.

**On real processes**, 130 peers with production timing lost 40 of 64 members of one group. `ring status`, the status document and the metrics
all showed it after 48 s with quorum reads, and after 28 s in two runs with certified reads. A probe that escalates takes 8 s, and a sample
that holds only survivors costs one more round of 20 s if their failure detectors have not fired yet.

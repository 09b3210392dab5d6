# Overload: why a saturated network stayed saturated

## Problem

After a CPU overload, success stayed at 0% although the load had ended: with 2,000 processes on 8 cores, and with 500 on one-core
machines. We reproduced it with 256 real processes that had one core for 90 s and then three: no lookup succeeded afterwards.
That run sent 467,000 invitations and 255,000 pings, and logged 15,078 stall reports.

## Method

Real runs took 6 minutes on a shared machine, so we added a CPU model to the simulator, as a build overlay that is not in the tree.
256 peers share five processors in 3 ms slices, with receive queues of 256 datagrams. A callback costs its measured CPU time plus 10 to
15 µs per datagram, times a factor that gives about 30% utilization. The factor is raised 3.3 to 5 times for 40 to 60 s. The workload is
`reference.toml` without events. The model is not deterministic, and each row is one run. Other changes landed between the rows,
so only the first two differ by this work alone.

| Build | Datagrams/s per peer in the 30 s after the load | Service returns after |
|---|---|---|
| Before (60 s of load, 60 records per peer) | 128 to 152, normally 27 | Not in 8 minutes |
| Timeouts scaled by the slowdown (same) | 120 to 186 | About 85 s |
| Also pulls scaled and epochs postponed; a handoff was running (40 s, 60 records) | 104 to 120, normally 17 | Not in 110 s, when the run ended |
| The same, with no handoff running (40 s, 10 records) | 81, then 21 | About 15 s |
| Also no retransmissions (same) | 52, then 20 | About 10 s |

With real processes, 256 peers on half a core for 60 s lost 2 of 6,080 lookups. The peers needed
far less CPU by then, so that was a milder overload than the first one.

## Decision

Two signals give one factor. Timer lateness shows that the process waits for a processor. The number of live members that answer late
shows an overload of the link or of the others, and counts distinct peers, so 5% colluders cannot move it. A signal from failed probes,
as in Lifeguard, was rejected: a real storm would raise it exactly when detection must be fast.

## Wrong guesses

- **Longer timeouts reduce traffic.** The transport retransmits at least every 3 s, so a 40 s probe sent 15 pings. Retransmitted pings
  were 27 of 36 datagrams a second. A probe is now a series of single pings.
- **Evictions are the amplifier.** Once they were gone, the largest one was the takeover. After an overload the stores differ, the pushed
  digests do not match, and each member opens 64 sessions: 35 datagrams a second for 30 s, and a p99 of 5 s in the first epochs afterwards.
  The third row is that. Its retries now scale with the slowdown; we did not measure that alone.

NAT detection and the TCP fallback also react to an overload (1,372 contact changes in the third row), and are unchanged.

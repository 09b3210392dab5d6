# Writes and resets in the campaign

**Problem.** The campaign had three clients that made plain puts of random keys, and it excused every range that lost its majority. So it could not have found
most of the lost writes of fa62737, and it never ran a reset. A model that had written none of the new protocols added these checks, from their stated rules.
All figures are simulated.

## Writes

| Option | Result |
|---|---|
| Check only what reads return | A failed write that outranks a later one shows only if it arrives late and is then read |
| Check each record when it leaves its client | Chosen: it must outrank every record sent before its call began, whether or not it arrives. A check on the wire confirms that clients announce every record |
| Also require that a quorum holds each promise and fence | Chosen too. It is the existing check of saved writes, on other registers, and finds a handoff or reset that drops one without a later write |
| Counters for `Update` | Not built. A lost increment is a skipped write, which the versions already show |

On the write path of fa62737, which has no promises, all 30 seeds failed within 9 s. On the new one the first 150 passed.

**Wrong guess:** that cancellations and short timeouts produce failed writes. A record that has been sent nearly always arrives, and then covers its promise.
Two planted bugs, a next sequence that ignores promises and a reset that drops them, survived 200 seeds each. So one in six contending writes now has its record dropped or held back.

## Resets

The operator runs the product's loader in virtual time. The scripted supervisor takes part in resets too, since only it puts colluders at the fault limit and orders splits.
A range without a majority or an orderer is no longer excused: the operator resets it a minute after the faults, and only then, so that a reset hides no stall that is a defect.

The write fence matters only if too few old members are sealed, and such a reset may lose writes, which would excuse everything. So the restore runs on an idle ring, from a complete archive.
Nothing may then be lost, and any write that the old groups save is a violation.

**Wrong guess:** that the fence also stops a group that keeps running in isolation. It saved writes in 10 of the 25 seeds with a restore, because its members renew each other's leases,
as they must in a supervisor outage. The operator's assertion has to exclude that, so the old members are now crashed, suspended or cut off from each other.

Random faults did not find a loader that ignores the successors which sealed members name, in 200 seeds: its routes are nearly always current. Seven scripted tests do.

## Finds

| Find | Rate |
|---|---|
| A colluder's demand for work, beside a quorum of undecided votes, made the writer panic | 1 in about 1,200 seeds |
| A rerun of a killed reset whose state was lost reported success, and left a stalled neighbour sealed | 2 in about 900 |
| A range that stalled during the reset of its orderer was not reported | 2 in 400 |
| In a growing ring with `min_group_size`, a merge or a recovery replaced a full group by a smaller one | 3 in about 1,100 |

None lost a write. Three alarms were faults of the checks: a promise that a member need not store counted as an early acknowledgement, a conditional revocation as
atomic, and writes that were still running during the export as lost.

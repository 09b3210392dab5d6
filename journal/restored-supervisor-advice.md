# A restored supervisor left a stalled handoff without advice

**Found by** the campaign, in seed 1375 of the first run with supervisor restores. A handoff stalled, and the restored supervisor declined the request for a recovery, as it must.
Its status said "Wait for the handoff or a recovery" for ever, so no operator ran `ring recover`.

**Cause.** The advice depended on stall reports from the members of the newest configuration, and on that configuration's age. In a handoff, the predecessor reports the stall, and can be the only one that predates the restore.

**Fix.** The supervisor notes each valid request that it declines, and gives the advice while they arrive. A first attempt gave it for every range that refuses writes, but still tested the wrong configuration's age.

**Test.** `TestRestoredSupervisorNamesTheRepairOfAStalledHandoff` in `internal/node`.

**Cost.** A restored supervisor verifies the requests that it declines.

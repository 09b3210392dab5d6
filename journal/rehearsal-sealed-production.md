# T15: the reset of a rehearsal sealed the real network

**Found by** a model tester of the fix of T15, on real processes. 078f0318 did not have it.

**How it showed.** The operator rehearsed a restore on isolated peers, with the real root key. A later `pollen network update` of the real file took every range down.

**Cause.** The reset command had begun to keep its list beside the root key, and every edit merged that list. A reset that nobody else knows looks the same whether its network was lost or was a rehearsal.

**Fix.** An edit takes no reset from that copy, and leaves them in it. `ring reset` stops at such a reset and names it, unless the command rolls back or discards those ranges anyway, which is the restore that T15 is about.

**What remains.** A real restore of the whole ring after a rehearsal adopts the rehearsal's list. If the rehearsal discarded records, they then need `--undo-discard`. That is from reading.

**Tests.** `TestEditPublishesNoResetOfARehearsal`, `TestResetOfARehearsalSealsNoOtherRange`.

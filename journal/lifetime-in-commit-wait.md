# A put was reported as saved after it had expired in its commit wait

**Found by** a model tester of clients. With certified reads and no fault, each write with a lifetime of 2 s succeeded after 3.5 s, and every read then said "expired".

**Cause.** The lifetime was checked only before each send. So a longer one could end in the commit wait after a slow write too, or while the last acknowledgement was under way.

**Fix.** The write checks it again when a quorum has answered. If it has ended, the write is not reported as stored. If it ends in the commit wait, the write is stored, and then fails with an unknown outcome and a message that names the remedy.
JavaScript runs that wait itself. It does not know when the lifetime began. My first version counted from the start of its request, and a model tester showed that this failed a slow write that was still live.
So once that bound has passed, it asks for the network time ("reports a slow write as saved if its lifetime began late enough").

An earlier fix had left this, because an error breaks programs that put such values for watches. They keep working if they wait only until the write is stored. A refusal before the send would have left them no way,
and a later expiry would keep a value alive for longer than its owner asked.

**Tests.** `TestPutIsNotReportedAsSavedAfterItsLifetime`, `TestPutIsNotReportedAsStoredAfterItsLifetime`, and "reports no write as saved whose lifetime ends during the commit wait" in clients/js/test/client.test.js. All fail without the fix. The tester's script passes.

**Cost.** With certified reads, a lifetime needs about 5 s to be saved, and that of a large value 3.5 s more for each further level of its tree.

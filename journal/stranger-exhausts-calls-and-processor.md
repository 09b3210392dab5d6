# One address filled the call table, or saturated a member (U42)

**Found by** a model tester of stress.

**Symptom.** Dial requests from one unregistered address made the supervisor report healthy ranges as down and stop its lists. Summary requests stopped a range's writes.

**Causes.** Each dial request started a call, and a full table failed every call of the process. A summary request chooses its prefix, and nine prefixes defeat a cache of eight sketches.

**Fix.** Calls on behalf of other peers leave a quarter of the table free, and one source gets at most half of what remains. That covers forwarded queries and notifications too. A sketch that is not cached is
charged to its source, at 200,000 entries a second.

**Considered.** The admission rule alone refuses nothing until requests queue, and sees no queue on TCP. Applying it to all of state transfer would refuse honest copies, which always exceed a source's
budget, just when processors are busy.

**Tests.** `TestDialRequestsOfOneAddressLeaveCallsForOthers` and `TestOneAddressCannotForceUnlimitedSketchComputations`.

**Cost.** Relayed requests share one sketch budget, and so do the peers of one machine.

**Not done.** The other handlers were not audited. Subtree summaries and record batches still run without admission, at up to 16 kB each.

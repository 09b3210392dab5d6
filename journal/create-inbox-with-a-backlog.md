# After a move, CreateInbox timed out on an inbox with a backlog

**Found by** a model tester of the fix of N7, on real processes. With 1,000 entries of 1 kB, every call failed after 10 s. J36 has the same for a change of the limits.

**Cause.** In a new era, the call must outrank control records that a rollback may have lost. That takes a rotation, which uploads every entry again, and the call had a fixed deadline.

**Fix.** Its default timeout counts from the latest progress, as that of an acknowledgement does. The rotation itself stays: nobody knows what a rollback has lost. It is needed once in each era.

**Test.** `TestChangeOfLimitsCarriesABacklogBeyondTheDefaultTimeout`. The first version of the fix passed it, and still failed the real run, because each interface set a deadline of its own.

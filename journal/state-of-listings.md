# What listings and cached control records carry between calls

After N10, I read each place where a collection reuses state from before a call. A model tester had two leads there, and tests showed both.

| State | Result |
|---|---|
| The cached items of a listing | Safe. Votes and the set of covered votes are new in each call, and items only merge upwards |
| A member's cached pages | Safe. The client checks them against the digest of a new vote |
| The control record of an append | Safe. It is part of the write, and members judge by the newer one |
| The control record of a put | Was not: see [N13 and N14](unsaved-control-records.md). An outdated saved one gets a refusal |
| The control record of a get | Read anew in each call |
| **A listed tombstone** | The client did not remember it, so a later `Get` could return the older value if it was not saved. It now passes through `ResolveListed` like a value. That costs a read for each tombstone of a partial listing. `TestReadAfterAListingIsNoOlderThanItsTombstone` |
| **The state of an inbox watch** | It compared only versions, so it stayed "unavailable" when a complete listing had the items of a partial one. `TestWatchReportsThatAListingWithTheSameEntriesIsCompleteAgain` |

Both tests failed before their fixes.

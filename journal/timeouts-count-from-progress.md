# N60: calls on many records had a fixed deadline

**Found by** a model tester in the field. `pollen account list` never completed for 2,000 names of 4 kB: each process got under half of them, and kept its progress only in memory.

**Cause.** Listings, acknowledgements, rotations and `Publish` had 10 s for any number of records. HTTP, JavaScript and the inbox commands each set that deadline again.

**Fix.** `transferDeadline` counts the default timeout from the latest progress: a saved batch, or pages and records of a set that an honest member holds. Faulty members can keep up some progress, so it ends after 15 minutes.
The interfaces pass no deadline unless the caller has set one. JavaScript then asks for the peer's status every 5 s, so that a paused peer still ends the call in about 10 s.

Repeating the whole call after each timeout needed less code. But each attempt would fetch the list of items again, which alone can take 10 s on a slow link.

**Cost.** Without a timeout, the listing of a large flood takes as long as its transfer, instead of ending incomplete.

**Tests.** `TestListingEndsOneTimeoutAfterItsLatestProgress`, `TestDefaultTimeoutOfManyAcknowledgementsCountsFromTheLatestProgress`, `TestDefaultTimeoutOfManyRecordsCountsFromTheLatestSavedOne`,
and JavaScript's "leaves the default timeout of a call on many records to the peer". `TestListingThatTimesOutHasTheEntriesOfSmallSenders` now sets the 10 s that were its default.

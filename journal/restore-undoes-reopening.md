# A restore that undoes a reopening blocks keys at running clients

**Found by** a model tester of the operator's tools. A client had written keys in the reopened range. After a restore of the whole network to before that, it could neither read nor write them until it restarted.

**Cause.** The client remembers a version of an era that the range does not have. It never returns an older version than it has saved, and signs no lower sequence, and the members refuse a future era.

**Fix of the writes.** A put ignores the remembered version if its era is above that of the group, like a client that has just started. Other clients read the result.

**Open: the reads.** Every version that the members accept is lower than the one that the client has returned or saved, so no answer keeps the promise of monotonic reads. A model developer planned to let the client's own put
lower its minimum, and gave that up after reading the watches: one that has delivered the higher version would count each read of the lower one as a confirmation, and vouch for a state that is gone.
Applications that compare sequences have the same problem. So these reads are "unavailable" until the client restarts.

**Tests.** `TestRunningClientWritesAgainAfterARestoreHasUndoneAReopening` failed before the fix. `TestRunningClientReadsAgainAfterARestoreHasUndoneAReopening` is expected to fail.

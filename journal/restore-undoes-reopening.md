# A restore that undoes a reopening blocks keys at running clients (open)

**Found by** a model tester of the operator's tools. A client had written keys in the reopened range. After a restore of the whole network to before that, it could neither read nor write them until it restarted.

**Cause.** The client remembers a version of an era that the range does not have. It never returns an older version than it has saved, and signs no lower sequence, and the members refuse a future era.

**Not fixed.** A put in the restored era would have a lower sequence than the client has seen, so reading it back would break that promise. A client could forget its versions when a route shows a newer restore, but then
so could a forged route after a stolen key, and the promise holds even then. The result is "unavailable", and a restart of the client ends it.

**Test.** `TestRunningClientWritesAgainAfterARestoreHasUndoneAReopening` is expected to fail.

# A power loss damaged the route cache and the saved port

**Found by** a model tester of the core. After power losses on ext4 with a long commit interval, `routes-*` was malformed 25 times in one run. Such a client cannot start without bootstrap peers
and the supervisor, and a peer can lose its port.

**Cause.** Both files were renamed into place without a sync.

**Fix.** `fileio.ReplaceCache` uses `Replace` whenever the content changes.

**Test.** `TestSavedPortIsSyncedBeforeItsRename` and `TestRouteCacheIsSyncedExceptAtTheExit` make `fsync` fail on their own thread with a seccomp filter, so a file that is synced first never gets its name.
Both fail without the syncs, and the second also if the save at exit is synced. The tester's run was not repeated.

**Cost.** Two syncs when a cache changes. A model tester then found that `pollen get` waited for them beyond its timeout on a slow disk. So the save at exit is not synced.

**The save at exit** could therefore still damage the route cache. It keeps the file that it replaces as `previous-routes-*`, if that is valid and was synced or is a minute old, and a damaged cache falls back to it
(`TestRouteCacheSurvivesAPowerLossAfterAnExit`, which truncates the file, and fails without the kept one; no real power loss was run). That costs up to 3 MB more. The minute assumes the usual writeback of 30 s, and a first cache has no predecessor.

# N63: concurrent edits of the network file lost one

**Found by** a model tester: in 5 of 60 trials, two `add-supervisor` commands both succeeded, and the file had one of their supervisors.

**Cause.** Nothing excluded another edit between reading the file and replacing it.

**Fix.** Every edit, including the list that `ring reset` saves, holds `netfile.Lock`. That is a hidden file beside the real network file, which stays there: removing a lock file lets two processes lock different ones.

**Test.** `TestConcurrentEditsAllTakeEffect`.

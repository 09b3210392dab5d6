# A supervisor trusts the directory from which it was moved

**Found by** model testers of the operator's tools and of restores. The supervisor ran on a copy, and was later started on the original again. On real processes, it then ordered a rival of a recovery (2 of 2 runs), and confirmed a quorum that a reopening had replaced.
If the original has never run, it can create a second ring, as a model developer showed on virtual time.

**Cause.** Only a copy can be detected. Nothing changes in the original when it is copied, so it equals a disk image.

**Open.** The supervisor starts from the same bytes, and hears from the same peers, as after an ordinary outage of that length or in a new network. A rule that helps would have to treat every long outage as a restore,
after which no range is recovered automatically until its group has taken a new list. That was not built. The manual says to delete the original's `store/` after a move, which makes it a restore from the keys.

**Tests**, expected to fail: `TestKnownBugSupervisorOnTheDirectoryThatItHasLeftConfirmsAReplacedQuorum` and `TestKnownBugOriginalOfAConfirmedCopyCreatesASecondRing`.

# A backup that was unpacked over its directories was corrupt

**Found by** a model tester of the operator's tools, at 770dcd6. It unpacked the backup of a whole network over the existing directories, whose stores had grown by one log file.
`accept-backup` reported corruption, every peer took a new identity, and the range stayed unavailable.

**Cause.** The newer log files remained after the backup's end. The search for the end of the log found commits in them, and took the gap before those for damage.

**Fix.** If the [marker](restore-detection-marker.md) is ahead of the header, the log ends where the header says. The first commit truncates the rest.
For format 2, the [stricter search](embedded-frames.md) had already cured the tester's case.

**Test.** `TestBackupUnpackedOverALongerLogOpensWhole` in `internal/store`, for both formats.

**Cost.** None.

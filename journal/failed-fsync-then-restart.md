# N15: a restarted member acknowledged what only the page cache held

**Found by** a model tester with real file systems on a failing block device.

**How it showed.** `fdatasync` fails on four members, they restart, and the client repeats its puts, which succeed. After a clean reboot, 3 of 8 saved blobs were in no file, and all four stores were damaged.

**Cause.** `Open` adopted a complete commit beyond the header's end, and synced the files. Linux marks a page clean when its writeback fails, so that sync wrote nothing.
The repeated put found its record present, and the next header covered bytes that the disk never got.

**Fix.** In formats 2 and 3 the log ends where the header says, since nothing beyond it was acknowledged. Format 1 acknowledged such commits, so it keeps them.

That alone opens a second loss, which the adoption had hidden: the *header's* sync fails, the restarted process reads the new header from the cache, and a repeated put needs no commit.
So the first `Sync` after `Open` always commits, which writes the header again.

| Rejected option | Why |
|---|---|
| Adopt the commit, and write it again | The cache can drop the pages between the scan and the write, and the first commit would have to combine it with the repair of damage |
| Force the commit with an empty frame | A commit with two commit frames makes the marker look two commits behind after a crash |

**Cost.** At most one commit for each start. No format changes.

**Not covered.** A store of format 1, or one whose header is lost, has no trustworthy end. It takes what it can read, until the compaction ten minutes after the start rewrites it.

**Tests.** `TestWriteThatIsRepeatedAfterAFailedSyncAndARestartIsDurable`: its case "log" fails on the old code, and "header" fails with only the first half of the fix.
`TestSyncCoversACommitThatACrashLeftBeyondTheHeader` required the adoption. It now repeats the put, and requires the same detection of damage.

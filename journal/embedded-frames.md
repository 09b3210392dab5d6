# Frames embedded in a value (K9)

**Found by** the project's own records. After a gap, the replay searches byte by byte for a valid frame. An owner who guesses the log offset of a value can put frames into it.
A test showed two effects: a damaged store took in unsigned records, and an embedded commit frame turned an ordinary torn write into damage, which cost the identity.

The design review proposed a secret seed for the checksum. That needs disk format 3, prevents a rollback, and loses all records with the header. We went through the kinds of frame instead:

| Embedded frame | Effect now |
|---|---|
| Record | After damage, every record is verified for the network. Within a value's length after a gap, pruned records and those of a later era are deleted too, since a signature proves neither |
| State | Discarded with all other state |
| Reset | Needs the checksum of all earlier frames, which include the secret key's unless a compaction has just moved it. A wrong guess after it is another gap, so a value holds one guess of the offset |
| Deletion | Removes records of a new identity, which has acknowledged nothing |
| Commit | The search for the end of the log stops at the first gap after the header. Format 2 acknowledges nothing beyond the header, and the marker reveals a header that was lost |

A header of version 1 keeps the old search, for its one conversion, because that format did acknowledge commits beyond it.

Two wrong guesses. We assumed that the signature follows the value, so that embedded frames always end in a gap. The value is last, and the first test hid that with padding.
And `Record.Verify` accepts the all-zero owner and signature, since only admission refuses keys of small order. The check after damage refuses them too.

A model tester then found that a lost header made everything suspect that lay between the first gap and the last, so that thousands of deletions were logged. Each gap now counts alone (`TestPrunedRecordsBetweenDistantGapsAreKept`).

**Tests.** `TestFramesEmbeddedInADamagedValueHaveNoEffect` and `TestCommitFrameEmbeddedInATornValueIsNoDamage` in `internal/store`.

**Cost.** The first start after damage verifies one signature for each record. An embedded deletion can remove copies that only the damaged store still held.

**What remains.** An owner who knew the exact offset of its value and every frame before it could still embed a reset, which takes effect only if damage hits that very record.

# A store served another network, or two daemons (U34)

**Found by** a model tester of forks, and an earlier one of field conditions.

| How it showed | Cause | Fix |
|---|---|---|
| Two damaged directories started in another network, voted for foreign records and blocked its handoffs | Damage discards the state that names the network | The records' signatures name it too. A damaged store in which none verifies, and whose surviving state does not name the network, is refused unchanged, and otherwise loses those that fail |
| After both lock files were deleted, a second daemon wrote the same store | A lock belongs to the file, not to its name | The header is locked too. Deleting that file stops the first daemon |

Dropping all records after damage would have been simpler, but they may be the last copies.

**Tests.** `TestDamagedDirectoryOpensOnlyInItsOwnNetwork` in `internal/daemon`; `TestDirectoryStaysLockedAfterItsLockFileIsDeleted` in `internal/store`.

**Cost.** One signature check for each record, at the first start after damage.

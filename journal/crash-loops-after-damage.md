# A daemon failed at every start (U32)

**Found by** model testers of storage, of field conditions and of forks.

| Trigger | Cause | Fix |
|---|---|---|
| An unreadable sector in the log | A read error was damage while running, but fatal at the start | The replay reads again block by block, and takes an unreadable block for a gap. The log continues in a new file. An unreadable header is truncated and counts as lost |
| Two damaged bytes in the header, one of them the version | A higher version was believed without a checksum | A header of the known size needs a valid checksum to count as newer |
| A kill while `owner.key` was created | The file was written under its final name | `fileio.Create` writes a temporary file and links it. An empty key file gets a message with the remedy |

An empty key file is not replaced automatically, because it may be the remains of a key that has a backup. Every other failure to open the store names the remedy too.

**Tests.** `TestUnreadableBlockIsDamageOnce` and `TestEveryChangeOfTwoHeaderBytesIsDamage` in `internal/store`; `TestCreatedFileIsNeverIncomplete` in `internal/fileio`.
The unreadable header has no test in the project.

**Cost.** A read error that would have passed also costs the identity. A kill can leave a temporary file. Without hard links, as on FAT, two processes that create one file at the same moment can both succeed.

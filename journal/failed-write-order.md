# A failed put replaces a later saved write (U13)

Four model testers (of histories, clients, storage and clocks) found it independently. A put reached one member and failed. Seconds later the name was
written or deleted, and that was saved. When the member returned, repair spread the failed put: 4 to 7 of 12 names reverted.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| Each put added a random step of up to 1 s to the stored sequence. Above two puts a second, the name ran ahead of the clock, and both writes were "stored + random" | The step takes at most half of the room up to 750 ms ahead of the clock | `TestOtherDeviceOutranksAFailedPutAfterABurst` |
| The sequence reached the disk only after the write had failed, without a sync, and `Close` did not wait | Each write waits for a durable file before its first send, and fails unsent without one. The file goes when a quorum holds that or a newer version | `TestPutAfterACrashOutranksTheInterruptedOne`, `TestWriteIsNotSentUnlessItsSequenceIsDurable` |
| The file was skipped or deleted if the clock had passed it | No clock decides that | `TestSequenceFileExistsOnlyWhileItsWriteIsNotStored` |
| A refused record of a future era overwrote the remembered sequence (a tester's lead) | Sequences are kept by key and era | `TestRefusedFutureEraDoesNotHideAFailedPut` |

Smaller steps make ties likelier, and a tie fails a put. So the low 7 bits of a client's sequences are a random residue, which it draws again after a tie. Two clients with
different residues never tie (`TestContendingDevicesChooseDifferentSequences`).

I rejected one high-water mark for all names. It needs fewer syncs, but one write with a fast clock would move every name ahead.

## Cost

With a data or cache directory, each write of a name creates and removes an empty file, and waits for two syncs, which concurrent writes share. A directory that
is read-only, full or hung fails those writes.

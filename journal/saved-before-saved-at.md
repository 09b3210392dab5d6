# `Saved` returned just before `SavedAt`

**Found by** CI, once, in `TestWriteIsStoredBeforeItIsSaved`.

**Cause, by reading.** The timer of the commit wait counts from the start of the event loop's turn. `SavedAt` counts from the clock later in that turn, so it is later by the time between them, which a busy processor stretches.

**Fix.** A successful write also waits for `SavedAt`.

**Test.** `TestSavedReturnsNoEarlierThanSavedAt` ends a write early on purpose. We did not reproduce the failure with a real timer.

**Cost.** At most the duration of one turn for each write.

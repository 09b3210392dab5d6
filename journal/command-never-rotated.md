# N59: `pollen inbox acknowledge` never finished a rotation

**Found by** a model tester in the field. Beside 256 unacknowledged entries, each command took 5 s, and the acknowledgements grew without limit.

**Cause.** The call returned after half of its timeout and left the rotation running, but the command then exited. The next one uploaded all carried entries again.

**Fix.** With the default timeout, the call waits for the rotation while that [makes progress](timeouts-count-from-progress.md).

I did not let the next call skip the entries that are carried already. A listing shows that members hold a copy, and not that it is saved, so that would change a safety rule.

**Cost.** Such a call takes as long as the upload of the unacknowledged entries. A rotation is due only once the acknowledgements outnumber those.

**What remains.** A client that always sets a timeout below twice that time, and then exits, still finishes no rotation: `TestKnownBugRotationOutlastsACallWithASetTimeout`.

**Test.** `TestRotationCarriesAFullInboxAtTheDefaultUploadLimit` now requires the new floor when the call returns.

# A supervisor that is restored during a reset grants no lease (open, from the fix of T10)

**Found by** the campaign: seed 40425 at 79c9063e, the only failure of 600 new seeds. No write was lost.

**Symptom.** The supervisor lost its store while a reset of `0*` waited for its sample. The reset ended as complete, but the new group refused writes for the remaining 300 s. `1*` stayed writable.

**Cause,** from the log and the code. A loader confirms the supervisor's list of resets only in the step `ResetListSealed`, which had passed. Every range must then confirm, and the new group never held a lease.
Before that fix, `1*` alone would have confirmed. The status advises a further reset, but the campaign's operator follows that advice only while no range is writable.

**Not fixed.** Every later step of the loader could confirm too. That changes a safety rule, so `spec/fence.pml` needs a loader that resumes after a newer reset first. We left the campaign as strict as it was.

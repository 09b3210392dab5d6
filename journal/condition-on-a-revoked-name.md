# A conditional write of a revoked name reported a failed precondition

**Found by** a model tester of the clients, with `ifVersion` in JavaScript. Every later write of a revoked name must fail with `revoked`, and this error told the caller to read and repeat.

**Cause.** The condition was tested first, and a revocation has no value.

**Fix.** `checkCondition` reports a revocation first, in all interfaces. The condition of a repeated revocation is still tested.

**Test.** `TestPreconditionsOfPutsAndDeletions` has the case, and failed before.

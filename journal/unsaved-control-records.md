# N13 and N14: devices signed under control records that were not saved

**Found by** two model testers on real peers. N13: after overlapping `AddDevice` calls, a saved write of the new device read as `ErrSignerRevoked`. N14: a power loss during `AddDevice` did the same, and gave an older device `ErrSuperseded` for that name until the next change (also lead 3 of the first tester).

**Cause.** A read can return a record that is not saved, and a device signed under any that it had read. When that record was lost, its generation existed only in the device's records, and the retry gave the device a later `FirstGeneration`.

A device needs two facts. The record must be on a quorum, so that other devices can get its generation. And a new device needs that no concurrent change has missed its addition.

| Option | Verdict |
|---|---|
| A new device gets `MinGeneration` as its first generation | An overlapping revocation of another device still voids its writes |
| The device stores the record on a quorum | Gives only the first fact: `WEAK_IGNORE_HIGHER_FENCE` in `spec/account_change.pml` |
| It also requires that no higher fence exists | Safe. But a change that stops after its fence would block all devices until the offline root key returns |
| The sequence of a fence tells its base | Fails after two interrupted changes |
| A second control record certifies the devices | Halves the 15,000 changes |
| **The root key stores the saved record again with a mark, at the same sequence and with a higher hash** | Built |

Under a marked record a device signs at once. Under any other it first stores that on a quorum. If it meets a higher fence there, only a device whose own addition may be unsaved waits; `FirstUnsavedGeneration` tells which those are.
So a device whose `AddDevice` has succeeded is never blocked. Control records of 078f0318 lack the appended fields, and count as unmarked records without such a device.

**Cost.** A change takes one more write round. In an account that has had no change since the upgrade, each process stores the control record once before its first put.
078f0318 rejects the appended fields, so this needs datagram version 6, and a store with such a record cannot go back to that release.

**Tests.** `TestDeviceSavesTheControlRecordThatItSignsUnder` and `TestDeviceDoesNotSignUnderAnAdditionThatAnotherChangeOmits` failed before. `TestInterruptedChangesBlockNoDeviceWhoseAdditionSucceeded` and `TestControlRecordWithoutAppendedFieldsCertifiesItsDevices` guard the availability and the old format.
The model fails with `WEAK_SIGN_UNDER_UNSAVED_CONTROL`, the old rule.

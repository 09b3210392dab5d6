# Restored virtual machines (T3, T11, T22, J8): open

**Found by** a model's review of the tests. A member that starts from a disk image votes with its old identity and without its later writes. Three such members of seven hid a saved write
in a passing test (T11), two did in a recovery (T3), and one did in the reset of campaign seed 7007306 (T22). A client that resumes from a memory snapshot may repeat its nonces (J8).

**No protocol can find it.** Let the running members be those from images and those that have missed the write. Their disks equal those after a power cut before the write, when they must serve again.
So the evidence has to come from outside the disk.

**The generation id** of the platform is such evidence. We looked for a way to read it, and built nothing:

| Source | Finding |
|---|---|
| Linux's `vmgenid` driver | By its source, it keeps the id in kernel memory and has no file for it. It reseeds the random generator and sends an event if the id changes while the kernel runs. After a boot from an image, there is no earlier id to compare |
| QEMU's firmware file `etc/vmgenid_guid` | One hypervisor only. The test machine has a generation device, but no `/sys/firmware/qemu_fw_cfg`, so neither a restore nor an ordinary restart could be tested |
| Windows' generation counter | No test machine |
| The kernel's boot id | It changes at every boot |

A source that also changes at an ordinary restart is worse than none: one power cut would give all members of a small network new identities, and stop its ranges. So an untested one cannot be a default.
A restored file system under a running machine changes no id at all.

**Clients** already use the id where the kernel does: each random number draws new bytes from the kernel, which reseeds after a restore. Without that, a replay
[also needs equal clocks](snapshot-repeats-nonces.md) to the nanosecond. A process whose inputs are all equal cannot behave differently.

**For operators.** Replacing the data directory by a copy of itself, before the restored peer starts, makes the restore visible. The manual says so.

**Tests.** `TestKnownBugDiskImagesAboveTheFaultLimitHideASavedWrite` replaces the case of `TestFreshnessAssumesThatAtMostTheFaultLimitRunsFromDiskImages` that required the stale read, and
`TestDiskImagesAtTheFaultLimitHideNoWrite` keeps the other. `TestKnownBugColludersHideASavedWriteInARecovery` shows the recovery, and `TestKnownBugEqualKernelBytesAndClocksRepeatNonces` the client.

# Members with full disks passed for gone

**Found** by a model tester on real processes. A restore reported "0 of 7" for a group that answered every read, and rolled it back.

**Cause.** A member that cannot store its seal answers "not sealed", like one that has dropped its slot. The loader exempted both from the members that answer without supplying.

**Fix.** The reply says whether the member has dropped the slot, and only that exempts it. Every other refusal blocks a rollback or a discard, and the error names the disks. The operator frees space, or stops the member and exports its directory. Reading such a member without counting it would save that step, but adds a third kind of source.

**Cost.** A flag in `SealReply`.

**Test.** `TestMembersWithFullDisksDoNotCountAsGone`.

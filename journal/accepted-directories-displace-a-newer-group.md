# Accepted directories displaced a newer group, and its saved writes were lost

**Found by** a model tester of the operator's tools, in two forms. The first was a regression from 770dcd6.

- A network was moved, and one group's machines did not boot. The range was reopened and written. Those machines booted later, and reached only each other for 8 s.
- A range was reopened and written, and the network was then moved with the directories of the replaced members, which started first.

Each time, the old values returned, and the reopened group gave way and deleted its records.

**Cause.** A restored group [takes a generation from the clock](later-peer-after-restore.md), and did so alone. That outranks every configuration of its range, also one that the operator never meant to abandon.
The members cannot tell: their directories are the same in both cases.

**Fix** (`internal/group/restorepermit.go`, `internal/coordinator/watermark.go`, `spec/restore_permit.pml`). The supervisor's directory defines the history that continues.

| Rule | Without it |
|---|---|
| A member votes for a restore generation only with the supervisor's permit | The bug |
| The supervisor refuses if it has reopened a newer configuration, or has seen one accept writes. It saves that watermark for each prefix | Judging by its table would let one later peer stop a deliberate restore. Judging by reopenings alone would miss recoveries and ordinary epochs |
| The generation is the clock at the permit, and none is given during a reopening | Members that pause after their permit would outrank a reopening in that pause |
| A member that is refused votes on no read | It would serve old values until the newer group starts |
| It saves the refusal | It would serve old values after a restart while the supervisor is down (`TestRefusedGroupVotesOnNoReadAfterARestartWithoutTheSupervisor`) |
| It asks for no epoch | A few changes of address would take it past a watermark of its own generation, and earn it the permit (`TestRefusedGroupDoesNotPassTheWatermarkByHandoffs`). A model tester suspected both, and both tests failed without their rule |
| A supervisor from its keys permits nothing until the peers have had half a lease to register | Old members that reach it first would displace a group that runs |
| A table entry that an earlier release has saved stands for its watermark | A backup of 770dcd6 would have none. One mark for the whole store was built first, which a rollback kept, as the next model tester found (`TestWatermarksSupersedeTheParentOfASplit`) |

**Rejected on paper.** The time of `accept-backup` as the generation misses the second form, and the first if the command runs when the machines finally boot.
A supervisor that refuses to learn a lower era would not save the reopened members, which yield to the proof from any peer. It would also ignore the real ring for good, if its copy predates a restore that undid the reopening.

**Tests** in `internal/node`, each seen to fail without the fix: `TestAcceptedDirectoriesDoNotDisplaceALaterReopening`, `TestMoveDoesNotReviveAGroupThatAReopeningHasReplaced`,
`TestAcceptedCopiesDoNotDisplaceTheSuccessorsOfTheirGroup`, `TestSupervisorFromItsKeyPermitsNoGenerationBeforeThePeersHaveRegistered` and `TestPermitFromBeforeAReopeningDoesNotDisplaceIt`. `TestRestoreUndoesAReopeningThatTheSupervisorHasRelearned` guards the deliberate restore.
The two tests of [restored arbiters](restored-arbiter.md) took generations without a supervisor. They run with a mock that gives the permits, and without any permit or generation.

**Cost.** A restored group takes its generation only once the supervisor runs, for which its writes waited anyway, and 5 minutes later if that has only its keys. Each of its members sends one small request for each quarter of a heartbeat until then. The supervisor saves two more small entries for each epoch.
Peers that are restored beside a supervisor directory that is newer than their backup serve nothing in the ranges that have moved on, until the supervisor is restored from that backup or from its keys. Their log says so.

**What remains.** A supervisor whose own directory lacks the newer group, and that has not yet seen it accept writes, permits the generation
(`TestKnownBugSupervisorFromBeforeAReopeningLetsAcceptedDirectoriesDisplaceIt`). Every running process then has the state that it has in a deliberate restore, so no rule can tell the two apart. The supervisor of 770dcd6 permits every generation.
A group that has had no answer yet still changes epochs, and can pass the watermark while the supervisor is down (`TestKnownBugStaleGroupPassesTheWatermarkWhileTheSupervisorIsDown`).
Stopping those epochs was not built: they also let a moved group record its new addresses without the supervisor.

**A later quorum can prevent a restore without a key replacement.** Restored members yield to a newer group that runs before they have their generation. If that is one half of a later split, they give up the other half too, which stays unavailable
(`TestKnownBugLaterHalfOfASplitStrandsTheOtherHalfOfARestoredRange`). That was so before, but the wait of a supervisor from its keys widens the window from seconds to 5 minutes, as the same tester showed.
The wait stays: without it, a supervisor that is restored by the manual loses saved writes for good, while this case departs from the manual and can be repeated from the backup. Keeping the parent's membership was not built, since the half's watermark would bar it too.

**A later quorum that starts just before the generation saves writes that are lost.** The same tester hit that in 4 of about 40 runs, with a supervisor from its keys. The supervisor permits the older group's generation,
and then also ends the later group's wait after its interruption (`TestKnownBugSupervisorLetsALaterGroupWriteAfterItHasPermittedARestore`).
The window has no bound if the restored members stop between their two epochs, since the second needs no permit (`TestKnownBugReservedGenerationDisplacesALaterGroupThatHasWritten`). A later peer that gets a slot can bring the writes back.

A prototype made the two answers exclude each other: the request named its purpose, a permit held newer configurations for two minutes, and a release barred permits for older ones.
It cured the first test, not the second, and passed the restore tests that were run. It was not kept, for reasons found by reading, which there was no time to resolve:

- Anyone can send that request. Repeating it would keep an interrupted range without a watermark from ever writing, and only writes set a watermark.
- The release of one later peer would bar a deliberate restore.
- A permit does not expire, so the hold would have to be durable and unbounded.

# A reset that was killed between two files refused its rerun

**Found by** `TestResetThatIsKilledAtEachStepLosesNoWrite`, in one of four runs on busy processors. After a kill and the loss of the command's directory, the rerun refused: "the root key has signed reset ..., which neither the network file nor the running network has".

**Cause.** The command wrote the copy beside the root key before the network file. A kill between the two left a reset that only the copy had, which the rerun takes for that of a rehearsal.

**Fix.** The network file is written first. Both still precede the publication, and a rerun writes the copy again.

**Test.** That test, which hits the window only by chance. With a temporary pause between the two writes and a later kill, it fails in the old order and passes in the new one.

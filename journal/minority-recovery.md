# A partition let the arbiter and the supervisor each recover one side (U1)

**Found by** a model tester of forks, on real processes, without colluders or an operator.

**Symptom.** The small side had the supervisor and 29 to 31 members. Both sides were recovered, reads were stale, and one side's saved writes were lost.

**Cause.** The supervisor ordered from [29 promises](last-resort-recovery.md) once the leases of the stalled group had ended and those of the arbiter had not. Leases end at
different times, up to ten minutes after a partition starts. 29 and 33 members need not share one.

**Fix.** Nothing is automatic below a majority. `MinAutomaticPromises` and the tests on leases are deleted. Two automatic orders then share a member, so a fork needs colluders
(`spec/threshold.pml`, `AUTOMATIC`); [the reservation](rival-orders.md) deals with those. `ring status` names the operator's command, and `ring recover` says how many members have signed.

**Rejected.** The probes that the supervisor had just made showed this partition, and one more condition would have passed the script. A probe is no better proof than a lease: the other side
can also have been recovered earlier and be switched off (U4).

**Wrong guess.** The first test kept the arbiter's members connected to the supervisor so that they would keep their leases, and passed without the fix. It now ends the other leases first, and then cuts cleanly.

**Tests.** `TestSupervisorDoesNotRecoverAMinorityWhoseMajorityTheArbiterHasRecovered`, `TestFewerThanAMajorityIsRecoveredOnlyByTheOperator`.

**Cost.** 29 to 32 cooperating members need the operator; they used to heal after about ten minutes. That includes 36 survivors of which 4 withhold their signatures, so
`scenarios/adversary/majority_with_colluders.toml` fails (`TestKnownBugMajorityWithSilentColludersNeedsTheOperator`). We see no safe way to pass it: its 32 signers see the same as one half of an even partition
in which the colluders sign for the other. `TestOperatorSavesEveryWriteOfAMajorityInWhichFourWithholdTheirSignatures` is that case with the operator's command.

# Restarted survivors of a recovery waited for the newcomers' copies

**Found by** a model tester of the core, on real processes. A recovered range of 12 MB served with partial votes. Two survivors of 7 restarted, and lookups failed for 51 to 66 s, although all members ran.

**Cause.** A restarted member merges the state of a quorum, and only ready members were sources. A recovered group has fewer than a quorum of those until its copies end.

**Fix.** A member that gives partial votes is a source for a catch-up. The restarted member is ready, so its log has the predecessor's records, and it needs only the writes that this configuration has saved. Any quorum of
voters includes an honest member that has acknowledged each. `spec/partial.pml` checks that.

**Test.** `TestRestartedSurvivorsCatchUpFromPartialVoters` fails without the fix. In the tester's script, lookups failed for 2 to 3 s in three runs, with groups of 7 and 16 and both kinds of read.

**Cost.** Newcomers answer comparisons while they copy. Those of 770dcd6 refuse.

**Restarted newcomers** now [keep their partial votes](fast-recovery.md#related-known-issues).

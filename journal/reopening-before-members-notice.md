# A reopening took effect before the members had noticed their silence

**Found by** a model tester of the operator's tools, on real processes, in 3 of 3 runs. Members that were paused or isolated for under 20 s returned after `ring reopen`, and saved writes that were lost.

**Cause.** The command needed two polls of 5 s. A member notices a pause of a heartbeat, and an isolation only once its failure detector suspects most of the others.

**Fix.** The last poll starts three heartbeats after the health probes first found the members silent, or else after the start of the command. With two heartbeats, an isolated group of 64 still saved a write.
A lower threshold at the members would have stopped writes after each short stall during a supervisor outage.

**Test.** `TestQuorumThatReturnsJustAfterAReopeningSavesNoWrite` has restarts, pauses, suspends and isolation, in groups of 4, 16 and 64. Pause, suspend and isolation failed before the fix. The tester's script passes with a pause and with isolation.

**The first version** counted from the start of the outage. The next model tester paused half of a group, and 80 s later the rest, which returned after a reopening and saved 5 writes that were lost. An outage needs no silence, so
the probes record since when fewer than f + 1 members answer. `TestSurvivorsThatReturnJustAfterAReopeningSaveNoWrite` failed before that with isolation.

**The second version** looked at the probes only at its start. A third model tester let the group return and serve during the wait, and silenced it again for the last poll. The range was discarded, and the old group saved 5 more writes that were lost.
A reopening whose first poll found silence fails if a later probe was answered (`TestReopeningFailsIfTheGroupHasServedDuringItsWait`, which failed without that). By reading, a return between two probes stays unnoticed.

**Cost.** A reopening takes up to 65 s if f + 1 members have answered in the last minute. With a heartbeat above 35 s, that can exceed the command's default timeout; it then has no effect, and can be repeated.

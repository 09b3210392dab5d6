# A reopening took effect before the members had noticed their silence

**Found by** a model tester of the operator's tools, on real processes, in 3 of 3 runs. Members that were paused or isolated for under 20 s returned after `ring reopen`, and saved writes that were lost.

**Cause.** The command needed two polls of 5 s. A member notices a pause of a heartbeat, and an isolation only once its failure detector suspects most of the others.

**Fix.** The last poll starts three heartbeats after the start of the outage that the health probes have seen, or else of the command. With two heartbeats, an isolated group of 64 still saved a write.
A lower threshold at the members would have stopped writes after each short stall during a supervisor outage.

**Test.** `TestQuorumThatReturnsJustAfterAReopeningSavesNoWrite` has restarts, pauses, suspends and isolation, in groups of 4, 16 and 64. Pause, suspend and isolation failed before the fix. The tester's script passes with a pause and with isolation.

**Cost.** A reopening in the first minute of an outage takes up to 65 s. With a heartbeat above 35 s, that can exceed the command's default timeout; it then has no effect, and can be repeated.

# Wrong clocks kept a restored network from serving

Model testers of restores and of the operator's tools found these four. Each test was seen to fail without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A restored group with a third of wrong clocks refused writes | Each voter compared the proposed generation with its own clock only | It also accepts one within a minute of the supervisor's clock, so a wrong generation still needs two faults | `TestRestoredGroupSavesWritesBesideAThirdOfWrongClocks` |
| After a move, a range was read-only for up to 18 hours | A reopening with a fast clock made one range's generation jump by 65,536, and its members demanded as much of their other ranges | The backup's generation is kept for each range | `TestRestoredGroupIgnoresTheGenerationOfAnotherRange` |
| A reopening after a restore never started if the supervisor's clock was slow | Peers compared its generation with their own time of the restore, and took it for an abandoned one | They ask for the supervisor's clock, and subtract the time since the restore | `TestRestoredPeersJoinAReopeningWhateverTheSupervisorsClock` |
| A later peer spread a revision that was signed with a fast clock, and the advised key replacement never outranked it | The commands ignored the update that the supervisor had saved | They sign a higher revision | `TestEditOutranksASavedRevisionOfAFastClock` |

**Cost.** The reply to a puzzle request is 7 bytes longer. A restored peer joins a reopening one round trip later. In the last case, the network is down from the start of the later peer until the operator repeats the replacement.
If the supervisor's clock is wrong too, the first case remains (`TestRestoredGroupSavesWritesBesideWrongClocksOfMembersAndSupervisor`, expected to fail).

**A quorum of fast clocks still misorders two restores** (`TestSecondRestoreOutranksOneWithAQuorumOfFastClocks`). Both start from the same bytes and exchange no message, so only a clock can order them, and each choice of clocks has a fault that defeats it.
The supervisor's alone would need one wrong clock instead of 43. The lower of the two would let one slow supervisor rank a restore below the previous one. Demanding that both agree would stop the writes of every restored group beside one wrong supervisor clock,
and still fail where all share a host or a time server, which is how 43 clocks come to agree on a wrong time. None was built. The manual's key replacement orders the two without the members' clocks.

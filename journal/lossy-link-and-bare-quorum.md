# A client with a lossy link could not read from a bare quorum

**Found by** a model tester of recovery, as a regression of the [pauses of overloaded clients](unreadable-writes-after-overload.md).

**Symptom.** With 21 of 64 members dead, 200 ms of jitter and 1% loss, 41% of a client's lookups failed, against 4% with 770dcd6. With 3% loss, both builds failed most of them. After an outage, such a client resumed up to 17 s late.

**Causes.** The pause was a multiple of the load signal, which the client's own jitter raises. And every incomplete round counted as congestion. A read from a bare quorum needs every vote, so most rounds lack one,
and the window stayed at one read. That second cause is older than the pause.

**Fix.** After a failed round under a raised load signal, the client pings three monitors, at most every 2 s. A pong has the member's wait for its processor, also in 770dcd6. Pauses and the write window apply only for 30 s after a median
wait of 200 ms, which any wait then prolongs. A round with the votes of a majority that lacks at most 8 is no congestion outside that state.

**Tests.** `TestClientWithALossyLinkReadsFromABareQuorum` and `TestClientWithAJitteryLinkResumesAtOnceAfterAnOutage` fail without the fix. In the tester's script, one run each, no lookup of 420 failed with 1% or 3% loss,
against 42 and 346 for clients of 770dcd6 in the same networks. None failed after either kind of outage.

**Wrong guess.** That later rounds ask mostly dead members. Asking all missing members changed nothing.

**Cost.** Those pings. Pauses begin only once pongs have passed the members' queues, and full uplinks cause none. Reads of a range that lacks a few members each cost a full round.

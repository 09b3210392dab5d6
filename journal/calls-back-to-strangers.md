# A stranger set a peer's upload rate and timeouts (N32)

**Found by** a model tester of the network layer, on real processes. The model developer found the other cases in the [audit](unauthenticated-input.md).

**Symptom.** 80 identities on one address claimed a reset, and answered the resulting calls slowly or not at all. The peer's upload fell from 125,000 to 8,000 bytes a second, and a write after a leader's freeze took 5.6 s instead of 0.2 s.

**Cause.** The call back lacked `IsNamedByRequester`, so its receivers filled the load meter and became the references of the uplink probe. The request for the description of an unknown tag had the same mistake.
Both also drew on limits that all senders shared: one address could use up the fetches of real resets, and eight silent identities could hold all 16 requests for descriptions, without which a member learns of no successor that is not pushed to it.

**Fix.** Both calls set the option, the second unless the sender is a known member. Fetches of resets are limited for each source. A source of strangers gets 16 pending descriptions, all strangers 256, and known senders need neither share.

**What almost failed.** The option also forbade the test for a low MTU, and a candidate behind such a path needs it for its first description. `TestsMTU` permits the test, whose result then holds only for that path.

**Cost.** None for honest peers: one address still gets what all had before. Sixteen addresses can still delay the descriptions that a candidate asks of unknown inviters.

**Tests.** `TestCallsBackToStrangersMeasureNoLoadAndChooseNoGateway` (a load signal of 475 ms without the fix) and `TestSilentStrangersLeaveRequestsForDescriptionsToOthers`.

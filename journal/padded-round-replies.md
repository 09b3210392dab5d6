# N29: three members padded every shared read

**Found by** a model reviewer, in simulation. At 100 reads a second, three colluders raised a group's p99 from 0.66 to 5.3 s.

**Cause.** A reply could vote on keys that its read does not have. No tag covers those votes, so the member's real vote stayed valid, nobody excluded it, and leaders and entries uploaded the padding.
Entries also forwarded a leader's sets that had no voter.

**Fix.** A leader ignores a reply with a vote outside its reads, which counts as that member's failure. An entry forwards a result only if it has exactly one vote for each voter and key, and otherwise counts a failure of the leader.
A colluder can still cast a different vote on each real key, which is bounded by the size of the read. Honest messages are unchanged.

**Tests.** `TestLeadersForwardNoPaddedVotes` and `TestEntriesForwardNoPaddedResult`. Without the fix the monitors uploaded 71 and 178 to 233 kB for each read, against limits of 13 and 15.

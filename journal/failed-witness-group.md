# A dead range delayed reads of healthy ones (U36, witnesses)

**Found by** a model tester of reads, on real processes.

**Symptom.** With one of two groups down, half of the clients needed 10 s for 600 records of the other one, and some of those lookups failed.

**Cause.** A client kept the group of its witnesses for 30 minutes, even if that was dead, because a new draw would have let colluders force draws. Each read waited
for that group while it held a permit of its own range.

**Fix.** With [f + 1 confirmations](witness-threshold.md), every group is a safe choice. When a certificate has waited a second for witnesses or for their survey, the read falls back to a quorum,
and the client takes the witnesses of the group that has just certified, at most once a minute.

**Failed attempts.** Running reads first kept their old witnesses. A client with a busy processor starts no fallback, so one of eight took 3.9 s. Their checks move too.
The timer first ended with its read. A new client's quorum read wins the race after 0.6 s, so single reads never replaced the witnesses. The test showed that.

**Test.** `TestReadersLeaveTheWitnessesOfAFailedRange`, for clients with and without time bounds.

**Cost.** A client whose own link is slow may change its witnesses once a minute, and then asks all 64 once.

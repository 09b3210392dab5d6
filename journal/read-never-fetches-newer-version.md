# A retry never fetched the newer version (K12)

**Found by** the production promise check, as one timeout in 71,181 operations. A model tester of histories found the cause.

**Symptom.** A get was unavailable for its whole 30 s, with "39 usable votes", while a new read of the same key succeeded.

**Cause.** A retry keeps the votes of earlier rounds and probes three members. If the key was written in between, their votes are newer. `FetchValue` did not request the
record while newer votes were at most a quarter of all, because a quorum seemed likely without them. The next round discarded them, so their share never grew.

**Fix.** A read postpones the request only while the older votes and the pending ones can still be a quorum.

**Test.** `TestRetryFetchesVersionWrittenAfterFirstRound` failed with 9, 20, 30 and 39 old votes. The tester's script passes: its three reads ended 0.0, 0.7 and 4.8 s after the fault (one run, 64 processes).

**The same mistake elsewhere.** 150 simulated reads with 0 to 21 dead members, NAT, a fault of up to 4 s and writes every 0.1 to 3 s all ended. Seven took 3.1 to 8.4 s after the fault, each with at
least 16 dead members: probes of three members find the last votes slowly. That remains.

**Considered.** Fetching in every round after the first would miss the end of round 0, whose newer votes are discarded too.

**Cost.** Two requests for each invented version in a round that has stalled. Not measured.

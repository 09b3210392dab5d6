# Tombstones filled a range (U41)

**Found by** a model tester of clocks, on real processes.

**Symptom.** After 262,144 tombstones, a range with one live record refused every new key. The refusal would have lasted for up to 15 days, where one new key in 10 s is promised.

**Cause.** From half of the cap on, each new key added 10 s to a backlog. Below the cap that backlog only raises the proof of work, so nothing bounded it, and all of it was due at the cap.

**Fix.** Below the cap, new keys use up at most the burst. At the cap, keys are charged in full and refused while the burst is used up, which gives one in 10 s.

**The tester's script still failed** when it was rerun: 5 of 5 keys were refused, in both trials. Its flood comes in batches, and a batch was admitted whole while the burst had room for one key, and then charged in full.
So a write needs room for all its new keys, and the batch that reaches the cap owes at most one interval (`TestBatchOfTombstonesLeavesNoDebtAtTheCap`). A flood of batches cannot take every turn either. The script then got 5 of 5 keys accepted, in one trial.

**Rejected.** Refusing keys from half of the cap on, as the manual had said. The count includes live records, which are promised to be accepted up to the cap.

**Test.** `TestFloodOfTombstonesLeavesOneNewKeyInEachInterval`. **Cost:** after a flood, the work for new keys falls again within 6 hours instead of days.

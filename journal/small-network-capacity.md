# Small networks demand work below 4,000 keys for each peer (U51, open)

**Found by** a model tester of clocks, on real processes.

**Symptom.** The manual promised 4,000 live keys for each online peer without proof of work. 10 peers demanded work for values of 4 KiB, and 40 peers for values of 8 bytes. The puts
succeeded. By the code, a network of 66 to 106 peers refuses new keys before that count.

**Cause.** A range is free up to 131,072 records or 128 MiB. The promise followed from splits by size, which leave at most 32 peers for each range. But those need 128 peers, and the figure ignored the cap on bytes.

**Not fixed.** Neither option below was built, and neither helps values of 4 KiB, which would need over four times the cap on bytes in a network of any size.

- *Split by size from 64 peers.* Any client could then turn a small ring into groups that share nearly all members. They fail together, so none is an arbiter for another, and
  the outage that the supervisor repairs in a single group may need the operator. That is worse than a proof of work. 33 to 63 peers would still miss the figure.
- *Four times the caps for a ring's only range.* Its halves would be at their own caps after the first split, and refuse new keys until the next one.

The manual states the real limits. `TestRangeOf64PeersIsSplitBeforeItHolds4000KeysForEach` is an expected failure.

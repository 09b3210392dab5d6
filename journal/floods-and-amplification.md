# Floods from many addresses, and requests to aggregators (K26, K27)

Model reviewers found both, and model developers measured them on virtual time.

## K26, mostly fixed

Each address asked every member of a group of 4 for a 4 kB value once a second. Each stays within the budget of one source, and 300 of them ask for ten times a member's upload. Writes were saved throughout.

**We first took that for a lack of capacity,** because a member cannot tell the flood from 300 new clients. But it can: the flood repeats what was refused. The budget counted only admitted work, a tenth of the demand, so no source ever used it up.
A read that is refused for lack of upload now counts fourfold. Counting those of a stalled processor too made an honest client fail for longer after the stall. That alone left failures, because 300 addresses occupied 69% of the 256 budgets, and honest readers and leaders shared them. Refusals now have 4,096 buckets of their own, which take 32 kB from the first one. The last column was measured with admitted work in those too, which changed the order of writes. Without, the test loses a read with one of seeds 0 to 5.

| Failed reads of 10; simulated, seeds 0 to 2 | Before | Refusals count | And 4,096 buckets |
|---|--:|--:|--:|
| 100 addresses | 3, 3, 2 | 0, 0, 0 | 0, 0, 0 |
| 300 (`TestFloodFromManyAddressesDoesNotDisplaceReads`) | 6, 2, 1 | 1, 2, 1 | 0, 0, 0 |
| 300 that ask for the reader's own record | 5, 4, 5 | 2, 2, 2 | 0, 0, 0 |
| 1,000 | 3, 3, 1 | 4, 1, 0 | 0, 0, 0; 1 with seed 3 |
| 300 that ask every 5 s | 0, 2, 0 | 1, 2, 1 | 2, 0, 1 |

**Open.** The last row stays within the budget even so, and does look like new clients. Preferring small replies was not built, because it fails in the third row.

## K27, partly fixed

**Symptom.** 80 requests for cold keys, 11 kB in all, made one aggregator send 5,064 sign requests. One address could also use up the aggregator's whole budget: beside such a flood, it accepted 1 of 20 requests of other readers.

**Cause.** All sources shared one budget, and a request that starts a batch costs 64 more.

**Fix.** A source gets half of the budget and of its backlog. It pays for its replies, and for each batch that it starts. A leaf that is alone at its root stays within that at the default upload limit (computed).
The aggregator then accepts 20 of 20 (`TestOneAddressLeavesAnAggregatorToOtherReaders`), and the 80 requests cause 2,531 sign requests.

**Cost.** A reader that has just started a batch is refused at that root for about 160 ms, and asks another. Readers behind one carrier-grade NAT share the half.

**Open.** An accepted request still causes up to 64 (`TestKnownBugAnyClientMakesAPeerAggregateColdKeys`), as a read that is delegated to a forwarder causes 43 or more by design. Two addresses still use up the budget. These were not built:

| Option | Why not |
|---|---|
| Start a batch only for 22 requests, which bounds the factor by three | One leaf stands for many readers in one request, and anyone can claim to be a leaf. Batches of a moderately hot key have a few requests |
| Ask a member first whether the key is hot | It adds a round trip at the onset of a crowd. Members see no reads of a crowd that stays with its aggregators, and anyone can make a key hot |

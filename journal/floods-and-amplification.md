# Floods from many addresses, and requests to aggregators (K26, K27)

Model reviewers found both, and model developers measured them on virtual time.

## K26, open

Each address asked every member of a group of 4 for a 4 kB value once a second. With 20 addresses no honest read failed, with 100 two of four did, and with 300 four of ten. Writes were saved throughout, also in
a flood of writes at that rate. Test: `TestKnownBugFloodFromManyAddressesDisplacesReads`.

Each of those addresses stays within the budget of one source, and 300 of them ask for ten times a member's upload. A member cannot tell them from 300 new clients, so this is a lack of capacity. No fix was built.
Preferring small replies would pass that test, and fail with a flood that asks for the honest reader's own record.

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

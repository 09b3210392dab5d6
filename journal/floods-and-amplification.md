# Floods from many addresses, and requests to aggregators (K26, K27)

Model reviewers found both, and a model developer measured them on virtual time. They stay open.

**K26.** Each address asked every member of a group of 4 for a 4 kB value once a second. With 20 addresses no honest read failed, with 100 two of four did, and with 300 four of ten. Writes were saved throughout, also in
a flood of writes at that rate. A member cannot tell these addresses from new clients. Test: `TestKnownBugFloodFromManyAddressesDisplacesReads`.

**K27.** 80 requests for cold keys, 11 kB in all, made one aggregator send 5,064 sign requests, and 1.0 MB in all. It accepts such work only within three quarters of its upload limit.
A limit on each sender's keys was considered and not built: each batch for a single key also asks all 64 members, so the factor would stay. An aggregator would need proof that the key is hot, which changes the protocol.
Test: `TestKnownBugAnyClientMakesAPeerAggregateColdKeys`.

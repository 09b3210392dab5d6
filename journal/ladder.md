# The ladder to 50,000 peers

## Questions

A 32-core machine cannot answer these, because its datagrams cost a fifth of those of a small machine, and none of its cores is saturated while others idle.

1. With 50 peers on each of 20 one-core machines, do all promises hold through the storm, and through partitions, pauses, power losses and destroyed machines?
2. The tail of a storm appears when the copies start, on machines that are [only 55% busy](slots-per-peer.md). Do the slow lookups share a client, a machine, a group or a second?
3. Do the changes that the first answers led to hold on real machines, also with half a slot for each peer, as a large ring has? That takes 2,000 peers on 40 machines.

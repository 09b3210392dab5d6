# N6: a partition passes for a loss

**Found** by a model that read the code (J1, T14), and shown by a model tester on real processes: seven members were cut off from the supervisor, the command and seven other peers, and their range was discarded.

**No complete fix exists.** If no datagram crosses the partition, the operator's side has the same history as after the loss of those machines, in which the command must proceed. `TestKnownBugCompletePartitionPassesForALoss` remains. What can be detected now is:

| Evidence | Use |
|---|---|
| A member answers through a sampled peer as a relay | Blocks the loss. Relays forward to any peer that they have heard from, so this needs no new message |
| The supervisor or the command has received anything from a member in the last 165 s | Blocks the loss. It covers a link that fails in one direction |
| One member answers a ping | Blocks the loss ([J2](reset-unread-survivors.md)) |
| Most other ranges, or the bootstrap peers, are silent too | Not used: that is also so in a restore in parts |
| The registry has lost most peers | Not used, for the same reason |
| No "port unreachable" arrives | Not used: a machine that is gone sends none either |

**Cost.** Up to 512 more pings for each lost group, and up to 165 s for a member that fails during the wait.

**Test.** `TestGroupBehindAPartialPartitionIsNotDiscarded`.

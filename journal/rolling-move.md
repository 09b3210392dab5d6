# Moving peers one by one cost the quorum

**Found by** a model tester of the operator's tools, who followed the manual in a network of 7 peers without spares, with local timing. A get failed after 10 s, and in another run one took 4.5 s.

**Causes.** The group shrinks to 6 while a peer is away, and grows again when it returns, so the next peer stopped while a new member had no vote yet.

| Cause | Fix | Seeds with a read over 2 s |
|---|---|---|
| | | 29 of 30 |
| A new member did not vote until it had taken the range over | [Partial votes](slow-new-member.md) | 7 of 30 |
| A moved peer was ready once half of the monitors served without its former identity | It waits until one member more than a quorum serves | 3 of 40 |
| A new member asked only the first sender for its configuration, and waited 2 s if that had just stopped | It asks another sender after 0.8 s | 0 of 60 |

A second model tester found that 4 peers still failed: their group shrinks to 3, which tolerates no failure. A moved peer now waits until such a group has taken it back. The test's case of 4 peers failed on 6 of 6 seeds,
and passes on 30 of 30; the script passes 2 of 2.

About one seed in 20 failed later: a new list ended a term in the group of 3, and the moved peer, its only candidate, replaced a running member. Growth now precedes rotation.

**Tests.** `TestPeersOfANetworkWithoutSparesMoveOneByOne` covers the whole move, but meets the last two causes only on some seeds. `TestMovedPeerIsNotReadyWhileItsGroupHasABareQuorum` and
`TestNewMemberAsksAnotherSenderForItsConfiguration` script them, and fail without their fixes. The tester's script is a race: it passed 4 of 4 runs before the fixes, and 6 of 6 with the first.

**Cost.** A moved peer is not ready while one of its former groups has a bare quorum. A description that takes over 0.8 s can be fetched again.

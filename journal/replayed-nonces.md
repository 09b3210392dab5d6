# Replayed nonces made certified reads fall back

**Found by** a model developer, who traced a [test that failed by chance](tests-that-failed-by-chance.md).

**Symptom.** While someone replayed the peers' datagrams to the supervisor, about 18 of 24 certified reads fell back to a quorum. No answer was wrong.

**Cause.** The supervisor keeps the last two nonces of each peer, and could not tell an old one from a new one. A peer cannot bound the age of an origin by a nonce that it has forgotten.

**Fix.** A request names the previous nonce, and the supervisor accepts it only if that is its latest. Otherwise the reply names the latest, and the peer sends one more request. So each recorded request counts at most
once for each supervisor process. Both fields are appended, and 770dcd6 skips them. A request without the field counts only if the peer has sent none with it for half a lease, which permits a rollback.

**Considered.** A counter needs storage, or a clock that never goes back.

**Tests.** `TestReplayedNoncesMakeNoCertifiedReadFallBack` is the former expected failure. `TestRestartedPeerGivesTheSupervisorANonceAtOnce` and `TestLedgerFollowsAPeerThroughAnUpgradeAndARollback` cover the new rule.

**Cost.** 13 bytes for each request, and one more request after a restart of the peer or a lost reply. After a rollback, a peer may lack tight bounds for one origin.

**Limit.** The polls of a peer or a supervisor that runs 770dcd6 can still be replayed.

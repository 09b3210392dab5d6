# A stolen transport key impersonated a quorum (K24)

**Found by** the project's own analysis.

**Symptom.** Someone with a copy of a peer's data directory, and a position on its path, could answer for every member. The peer's lookups returned "not found" for saved records, its writes were reported as saved
although no member had them, and its watches kept old values.

**Cause.** Two processes derive their keys from their identities alone, so the secret of either gives the keys of both directions, and the vote key. A peer's secret is in its store. A client's is random for each process.

**Fix.** A peer makes its own lookups with a second, random key that exists only in memory, as a model reviewer proposed. That covers votes, watches and the witnesses of certified reads: all the replies that a lookup
believes without a signature. Both keys share one socket, upload limit and call table. A response counts only under the key of its call. Other peers see one more client, so the datagram version is unchanged.
The thief is left with one faulty member.

**Tests.** `TestStolenKeyForgesNoQuorumForItsPeer`, `TestStolenKeyKeepsNoWatchOfItsPeerOnAnOldValue` and `TestStolenKeyImpersonatesNoWitnessToItsPeer` fail without the second key, and
`TestReplyUnderTheStoredKeyAnswersNoEphemeralCall` without the check of a response. `TestKnownBugStolenKeyImpersonatesAnyPeerToItsOwner` stays an expected failure, because it holds for each key.

**Considered.** An ephemeral share in the header would keep one identity. But 770dcd6 cannot answer it, and the thief could pose as that build.

**Wrong guess.** Votes seemed enough. But one member's check renews the age of a watch, and a member that forwards its own query names the sender whose vote keys the others use.

**Cost.** A peer and a member that exchange both lookups and other messages derive keys twice, validate the address twice and keep two links. Not measured.

**Open.** There is no forward secrecy: the key of either end decrypts recorded datagrams (`TestKnownBugStolenKeyDecryptsRecordedDatagrams`). A peer's stored key exposes what it has served, and its certified reads, but not its
other lookups. The first datagram of a contact cannot have forward secrecy without a round trip before it, and most contacts are first contacts. That handshake would double the round trips of a lookup and exclude 770dcd6, and was not built.
Whoever reads the memory of a running process has its lookup key until it exits.

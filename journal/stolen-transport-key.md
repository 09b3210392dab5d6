# A stolen transport key impersonates a quorum (K24)

The project's own analysis found it. Two peers derive their keys from their identities alone, so the secret of either gives the keys of both directions. The thief can decrypt recorded datagrams,
and seal a reply from any member to the victim.

It stays open, and no fix was tried. Forward secrecy needs a handshake, and so a new datagram version. A model reviewer proposed a random key for each process's own lookups, which would cover a stolen
data directory but needs a second endpoint. Tests, at the level of datagrams: `TestKnownBugStolenKeyDecryptsRecordedDatagrams` and `TestKnownBugStolenKeyImpersonatesAnyPeerToItsOwner`.

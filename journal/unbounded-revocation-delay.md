# A client on a forged route could miss a revocation for any time (K29)

The journal had recorded it. Such a client calls only the thief's peers, and asked a bootstrap peer in a random eighth of its checks.

A client asks one with its first call, and then the next in the list every 40 minutes, or at its next check if there was no answer. A peer does the same while the supervisor does not answer it.
So the bound is 45 minutes for each bootstrap peer that hides the update, and one more such period. Lookups do not wait for the answer.

Test: `TestClientsOnAForgedRouteLearnTheRevocationWithinABound`. Cost: two small exchanges with a bootstrap peer at each start of a client.

# The upgrade discarded the identities of repaired stores (U12)

**Found by** a model tester of forks. Five of seven peers had each had one damaged byte under d1df40b, and had returned as new members. After the upgrade, all five
took new identities at once, and the range was lost.

**Cause.** A reset frame acknowledges the damage before it. Format 2 requires a checksum in that frame, and format 1 wrote none.

**Fix.** Under a header of version 1, an empty reset counts. The first commit turns the header into version 2, so that commit also writes a reset with the checksum, and all
state blobs after it. Accepting empty resets for ever would have hidden later damage to the records before them, and let an owner embed one in a value.

**Test.** `TestDamageThatFormat1HasAcknowledgedKeepsTheStates` in `internal/store`.

**Cost.** None. A second damage before the reset that happened under d1df40b stays undetected, as it did there.

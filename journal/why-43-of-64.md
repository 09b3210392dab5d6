# T3: why a bare majority cannot tolerate 21 colluders

The brief wants a saved write to survive any churn that leaves a majority. Pollen keeps that for up to 11 colluders among 33 survivors, while a full group tolerates 21.
A model's design review argued that no quorum size closes the gap. We checked the argument.

Let a write be saved once w of 64 members have acknowledged it, and let b members collude.

1. All b acknowledge and store nothing, so w − b honest members hold it.
2. 31 members leave, all of them holders. Unless w − b > 31, no honest survivor has seen the write.
3. The survivors' state is then the same as in a run without the write, in which they must serve the older version. So the write is lost in one run, or the range stays down in the other.

Durability therefore needs w ≥ 32 + b. A write also has to succeed beside s silent members, which needs w ≤ 64 − s. Together, b + s ≤ 32, whatever else the protocol does.

| w | Colluders that a bare majority tolerates | Silent members that a write tolerates |
|--:|--:|--:|
| 43 (chosen) | 11 | 21 |
| 48 | 16 | 16 |
| 53 | 21 | 11 |

Colluders can be silent too, so with 53, any 12 colluders or dead members would stop all writes. A storm that removes a fifth of the peers takes 13 members of the mean group.
With 43, a loss needs 12 colluders, 31 departures before any repair, and a write that reached no further honest member. We keep 43.
`TestKnownBugColludersHideASavedWriteInARecovery` shows the limit.

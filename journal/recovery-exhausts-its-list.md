# A recovery exhausted its list, and then neither wrote nor ordered (N42)

**Found by** a model tester of membership, and in a large run on real processes.

**Symptom.** 12 members were replaced, and then 24 crashed. The recovered group refused writes for 80 s, and the stalled range before it waited as long for its order.

**Cause.** A configuration with over 32 replacements from one list refuses writes and orders. Only an epoch with a new list cleared that, and a recovered group starts none until 43 members have copied the range.

**Fix.** The limit stands for a long absence of the supervisor. A newer signed list disproves that as well as the epoch does, which changes only four members. So a member writes and orders once it holds one.
The members of an exhausted recovery ask the supervisor for it at once. No derivation or format changes, so members of the last release can be in the same group, and merely wait as before.

| Rejected, on paper | Why |
|---|---|
| Renew when replacements and missing members together exceed 32 | The supervisor probes every 20 s, and the recovery is often faster. A new list also changes the plan while it is being signed |
| Renew early enough for any recovery | That replaces up to 31 members, so every replacement would need a list |
| Do not count the replacements of a recovery | Without a supervisor, they favour colluders like any other |

**Cost.** Each member of such a group asks about every 4 s until it has the list. Writes resume before the four terms of the new list have ended.

**Rerun** on real processes, once: the adjacent range served after 23 s instead of 87 to 94, and writes resumed after 20 s instead of 80.

**Test.** `TestRecoveryThatExhaustsItsListWritesAndOrdersBeforeItsCopiesEnd` fails without the fix.

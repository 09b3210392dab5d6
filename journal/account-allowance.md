# N61: an account's allowance counted rewritten names, and was not renewed

**Found by** two model testers on real peers. After a change of the devices, an account that had deleted its 1,024 names got `ErrQuota` for its first new one. And a device that only writes kept getting `ErrQuota` after a change.

**Causes.** Members counted every name that was written in the current generation. `ErrQuota` did not make a device read the control record again, which it now does.

A store keeps only the latest version of a name, so it cannot tell a rewritten name from a new one.

| Option | Verdict |
|---|---|
| The control record has the number of names | A revocation would have to wait for a listing, which a thief can make slow |
| A member remembers that number | Lost at a restart or a handoff |
| The record says that it is a rewrite | A put would need a read first |
| **A name is refused only if the account also has 1,024 names for each of its generations** | Built |

**Cost.** Unused allowance now adds up, so a stolen device of an account with many changes can write more than 1,024 names. It could do that before, by giving each member other names. A put that ends with `ErrQuota` takes one more read.

**Tests.** `TestRewrittenNamesUseNoAllowance` and `TestChangeRenewsTheAllowanceOfADeviceThatOnlyWrites`, which both failed before.

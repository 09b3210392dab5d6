# N11: a read during `DeleteAccount` returned a replaced value

**Found by** a model tester, in random histories and then in 13 to 17 of 20 aimed trials on 64 real peers. The same tester saw a watch deliver "not found" for a deleted account once (its lead 2).

**Cause.** A deletion drops the names, and members then voted "absent" for them. Such a vote confirms any record, the client's cached one too. The control record had been read before the deletion.
In the watch, `checkSigner` ignored a failed read of the control record if the name was absent.

| Option | Verdict |
|---|---|
| Read the control record again after such a quorum | Unsound while the deletion is not saved: the second quorum need not include the member that has dropped the name |
| Vote with any covering control record | Names that were never written would get a version too |
| **Vote with the deletion, and attach it** | Built. `VerifyForKey` accepts it as the final version of each name, so leaders, aggregators and watches needed no change |

A failed read of the control record now fails the lookup of an absent name as well.

**Cost.** One more index lookup for the vote on an absent key.

**Tests.** `TestDroppedNameConfirmsNoCachedRecord` and `TestAbsentNameIsUnavailableWithoutItsControlRecord`, which both failed before. `spec/account.pml` fails with `WEAK_DROPPED_NAME_IS_ABSENT`.

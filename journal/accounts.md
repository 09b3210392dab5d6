# Accounts

**Problem.** All devices of a user shared one key. After a theft the owner could close names, but the thief could write new ones, and nothing listed or deleted them. The [manual](../docs/accounts.md) has the result.

## How a reader learns of a revocation

| Option | Verdict |
|---|---|
| Only members check the signer | A colluder attaches the thief's record anyway. A mutant of `spec/account.pml` |
| The reader caches the device list | Stale. A mutant too |
| Each vote carries the control record's version, as the study proposed | Sound, but changes every vote, forwarder and aggregator |
| **Two independent reads at the same time, in one group** | Built |

A revocation that was saved before the call is in the second read, whatever the first returns, so the reads need no common quorum. That takes no further round trip, and twice the votes.
`Get` also checks a device's record that it did not expect, one round trip later, so no caller can forget the check.

## Addresses

An account id is a hash of the root key behind 40 fixed bits, and so fits the type of an owner. Reads, batches, watches, HTTP paths and commands needed no second form of address. A flag in `Address` would have needed one in each.

## Sequences

A sequence has 12 bits of era, 14 of generation and 38 of counter. So no record of a revoked device outranks a later one, and versions keep their size. The cost is a coarser clock in the first guess of a put: another device that writes
within about two minutes needs a third round trip (computed). A name takes 15 million puts between two changes of the devices.

I first meant members to refuse only revoked devices. Then another device with an old certificate saves a record that the thief's outranks, once a colluder spreads that. Members therefore refuse all generations before the latest revocation.

Each generation is the sequence of its control record, which exceeds those of failed writes. With a counter in the value, a failed change could have certified the thief for the generation of its own revocation.

## Deletion

The last control record has the highest sequence, so it covers every name by the rule of [inboxes](inboxes.md). An account leaves its control record and one fence, however many names it had.

## Checks

A third of the campaign's seeds have an account, whose thieves publish their highest sequence. It finds a reader and a member that ignore revocations, each within seconds.
One run of the promise check on 20 real processes had 22 revocations, 40 saved puts and 82 answered reads, and no violation.

## The example

`examples/popcorn` has 140 lines of application and 59 of encryption, without comments and blank lines, against 298 on fa62737. The aim was half. It is smaller in scope too: no group chat and no seeders.
Its devices share a secret for the inbox and the encryption, which the account cannot revoke for them, so a lost laptop still costs a message to each contact.

# A flood that transfers have merged

**Problem.** Each member enforces an inbox's capacity by itself. A sender that gives each member other entries ends, after a handoff, with 64 times the capacity at all of them, and colluders add more without work.
A listing had to fetch everything: 16,384 entries took five calls of 10 s, and above 65,536 it failed for good. So strangers could block contacts.

| Option | Verdict |
|---|---|
| Stores keep the lowest N entries of each ticket | It merges well, but a flood then evicts saved entries |
| Prune single items in a handoff, and check the capacity in repair | Bounds a lone sender to 3 times the capacity (computed). With 21 colluders one honest holder looks like a saved entry, which leaves 43 times, and a recovery takes any number |
| Entries with a certificate that they are saved | An append would take two round trips |
| A listing for each ticket, as [the tester proposed](attacks-on-inboxes.md) | The owner would need a call for each contact, and to know them all |
| **Members list a bounded number for each ticket, and a marker for the rest** | Built |

Nothing tells a saved entry of the flooding sender from a merged one, so the listing cannot be both bounded and complete. It is therefore "unavailable", as promised, and has its entries beside the error.

## The rule

A voter with a marker does not count, unless 22 voters have that marker: then an honest member has, and the listing ends as incomplete for that ticket alone. Acknowledgements are never omitted, so no entry is revived.
`spec/inbox.pml` has a mutant for each half.

My first design had no marker: the client would infer the omission from the count. That is unsafe, because the member's limit follows its own control record, which may be older.

Between the two cases lies a quorum that needs one voter with a marker, or 43 voters with different entries. The client cannot tell that from a lie. So every listing that reaches its timeout returns the entries that a quorum has
not replaced, and fetches the smallest senders first. That also covers a large honest inbox on a slow link.

| Simulated, 7 members, 16,384 merged entries of 1 KiB | Before | After |
|---|--:|--:|
| Until a new client has a contact's entry | 5 calls, about 50 s | 1.4 s; 1.5 s if a ticket floods |
| An account with 66,560 names of a revoked device | Never | One call |

## Getting rid of the flood

I meant the owner to drain it by acknowledging. But no rotation may run while the floor's entries are omitted, so the acknowledgements stay, and 16,384 of them take 64 pages in each listing: the owner would block the contacts itself.
So an overfull inbox takes 4,096 acknowledgements of the flood, and `DiscardOverflow` rotates without carrying it. That is a call of its own, because it can drop saved entries of other strangers.

**Open.** The members still store the flood until then. Entries that colluders have signed for a distant generation outlast the discard, so over 512 of those keep the strangers' part incomplete for good.

## The example

`ReceiveEntries` and the package `secret` are what the messenger had that every application needs. Its own code went from 199 lines to 146, without comments and blank lines. Nearly all of that gain is the 59 lines of encryption, which moved.

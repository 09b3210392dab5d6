# A quota for state transfer

## Problem

Quotas gated only acknowledgements. A member could sign any number of records and serve them in anti-entropy, copies
and merges. With the `injected_records` tactic and no second member in its sessions, an honest peer of a 16-member
group holds 3,745 records after five simulated minutes, of which 24 were written.

A merge cannot simply refuse. A saved write has 22 honest holders of 64, and 43 sources may include just one of them.

## Options

Only the last one was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Work attached to each record, and 22 holders for older ones (the starting design) | It changes the disk format, and needs the count of holders anyway. Work is negligible until a range is half full |
| Stop transfers at the cap | Safe only outside merges. Each member fills with different records, and the next merge takes their union |
| A budget for each source; a source over it does not count | Each of c colluders gives each member B different records. Honest sources then differ by cB, so the next merge needs a budget of cB, and the one after it c²B |
| Ask all members about each batch | 128 datagrams for each difference |
| Two members for optional transfers, and a decision per key in merges | Chosen |

## Why a merge keeps every saved write

Let version v of key K be saved before the sources answer, and let the merge end with a local version below v.
It ends only when enough sources count, and one of them, S, is an honest holder of v or later: that is the old argument.
S advertised K, and its record is not stored, so S counts only if K is refuted. Then a quorum of caught-up sources
completed their sessions without advertising K, or with a version that is now stored. Each honest one among them
held less than v. But that quorum shares 22 members with the quorum that acknowledged v, and one of them is honest.
If v was saved in an earlier epoch, every honest caught-up member holds it. So K is not refuted, and S does not count.

Refuting is a quorum read of K whose answer is the local version. Four details matter:

- Holders are counted by key, not by version. With a count by version, a source that holds a later, unsaved version
  would count as lacking v.
- Sources that have not caught up never refute. After a power cut they may all run from old disks.
- The quorum is 43 even where the merge needs fewer sources, as in a late takeover.
- Confirmation and the rate limit decide only when a record is fetched. Safety depends on neither.

`TestMergeKeepsASavedWrite` has 22 holders, of which up to 21 are silent. It fails if 42 sources may refute.

## What is bounded

| Attacker | Injects |
|---|---|
| One member, while 43 others answer within 500 ms of the 43rd source | Nothing: `TestColluderCannotInjectRecordsThroughStateTransfer` ends with 24 records |
| Two members, drawn as source and supplier | One session: about 64 records in anti-entropy, 256 in a copy. With 4 colluders among the 20 anchors that is 0.8% of the sessions (computed) |
| A member that a merge cannot do without | Up to 256 records a second, until the merge ends |
| A survivor in a recovery | Up to 65,536 records per session, until the merge ends |

## Wrong guesses

All figures are simulated.

- **Confirmation seemed free, because a merge asks every source anyway.** It is not for large differences: before, the
  first source to list a record supplied it, and the others skipped the subtree. A member that lacked 3,800 records
  needed 219 s, and one that lacked 120 was not done after 60 s. Such a merge now gives way to a copy.
- **20 forced records a second, the free write rate, seemed enough.** With colluders at the fault limit in groups of 7,
  pairs of colluders are common, honest members differ by hundreds of records, and nothing can be refuted. The campaign's
  longest convergence was 4 to 7 minutes. A rate that doubles, and no copy in small groups, left it at 4m42s. The cause
  was the listing: a source 16 records ahead put the session in bulk mode, and 129 entries took 11 s. With urgent
  listing it is 1m53s over 200 seeds.

- **The copy looked like the cause of slow handoffs under injection.** With 20% colluders in groups of 64, half of the
  merges gave way to a copy, and merges took up to 17 s. With the copy only after 24 KiB of listing, none did, and the
  slowest took 16 s in the part of the run that finished. We kept the first rule. The likely cause is records with 9 to 21
  honest holders, which can be neither confirmed nor refuted.

## What remains

Sustained injection by many colluders costs write latency: with all strategies, the p99 is 0.4 s at 5% and 7.5 s at 20%.

A client can write different records to each member, within each member's own quota. Those records no longer spread,
but they stay until their holder leaves, and every merge lists them. Above 8,192 at more than 21 members, handoffs
wait for forced fetches. Deleting refuted records would end that; we did not want a rule that deletes records.

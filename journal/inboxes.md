# Inboxes

**Problem.** A messenger built on fa62737 had no safe contact request. Its senders shared a key for 32 slots, and a stranger revoked them all in 0.63 s. The [manual](../docs/inboxes.md) has the result.
It starts from a study's design of a control record and entries in one range, and differs from it as below.

## Where the entries live

| Option | Verdict |
|---|---|
| One record with a set union | Its versions have no total order, which every transfer and checkpoint assumes |
| Fixed slots that later entries overwrite | Needs conditional writes by strangers, who can then close the slots |
| Entries that must expire, and no generations | The smallest design. But an owner who is offline for longer loses saved entries, and acknowledgements stay until the expiry |
| **Max-registers under one key prefix, which a control record covers** | Built |

The control record's sequence is that of its oldest kept generation. So "covers" is the plain comparison of versions that already lets a record replace its promise, and the store and the transfers needed about 30 lines.

**The prefix has a price.** All keys of a collection share 30 bits, so 2^32 hashes put one more into a given 64-bit prefix, where comparisons listed at most 256. A graphics card could have stalled a range's handoffs
within minutes (computed). Comparisons now page such a prefix. A second price remains: the pruning of records that a quorum lacks treats a collection as one name, because a member may lack an item only since its control record has dropped it.

## Listing without a new vote

The study added the control record's version to every vote. Instead, a listing reads a *virtual key*, whose version is a digest of the member's set. The read path was rebuilt at the same time, and carried listings unchanged.
The client fetches the items of each digest that it does not cover. Three versions of that fetch failed first:

| Version | Failure |
|---|---|
| Ask the nearest voter, and one more each 500 ms | 21 near colluders that vote honestly and then stay silent outlasted the timeout. Later sources are now random |
| Keep the votes in the tally of the call | Its rounds discard votes that are not useful yet. Under 8 appenders each member has another digest at each vote, so the listing never converged |
| Limit what a *set* with under 22 voters may add | Under load no set has 22 voters, so listings took up to 7 s. The limit now counts *items* with under 22 holders |

An acknowledgement with 22 holders is not fetched, because an honest member has verified it.

| Simulated: 64 members, no NAT, entries of 1,000 bytes; medians of three seeds | Milliseconds | Datagrams of all peers |
|---|--:|--:|
| Get, for comparison | 100, 112, 166 | 104 |
| Listing, unchanged | 100, 112, 166 | 104 |
| Listing with one new entry | 192, 230, 368 | 109 |
| First listing of 16 entries | 368, 342, 276 | 133 |
| First listing of 256 entries (one seed) | 850 | 455 |
| Put, for comparison | 428, 576, 430 | 305 |
| Append | 216, 230, 304 | 220 |

## Generations

The study kept two generations, and retired one when the owner had processed it. One pending request would then have blocked all retirement.

| Option for entries that stay | Verdict |
|---|---|
| List them as exceptions in the control record | Not monotonic: a failed control record drops an entry that the next one keeps |
| **The owner signs them into the next generation** | Built. The sender's inner signature covers no generation, so the owner cannot forge or alter one |

With one open generation, each rotation would fail every running append, whose repetition can be delivered twice. So two are open, and an acknowledgement is written four ahead of the floor, where it also outranks a repetition.

**What the model found.** I was sure that a listing could use any control record that it had verified. `spec/inbox.pml` refuted that in its first run: one member votes before an entry is carried, another later shows the raised floor
and has missed the copy, and the client drops the entry. A floor that the client learns during a listing now counts only with votes that show it. An export merges a live group in the same way, so it now merges such an inbox again.
Rereading the code found a second fault before it ran: a rotation must write again the copies that another device has carried, since they may not be saved. Both are mutants of the model.

### A successful append was listed twice

The promise check on 130 real peers found 15 values under two ids. A sender whose generation was already retired signed a new envelope, because nobody could have listed the first, unless the owner had rotated during the append.
I had documented that as a rare exception. It is common: most senders hold an old control record, and several devices rotate.

| Option | Verdict |
|---|---|
| Repeat the same id in a current generation | Needs three rotations during one append to revive an entry. Rarer, but the model has that counterexample |
| Acknowledge further ahead | Tolerates more rotations, and keeps as many more acknowledgements. No distance suffices for a sender that was idle |
| **No second envelope; read the control record unless that was done within 8 s** | Built. An append that still meets a retired generation has an unknown outcome |

The price is a second round trip for an occasional sender, which misses the aim of one. A busy one refreshes the record beside its appends.

## Spam

Members check the work in writes, but not in transfers. The limits can change, so no stateless rule exists, and colluders can pay 18 bits anyway. A ticket is a key that the owner certifies, not a bearer token, because entries are public.

## Checks

A third of the campaign's seeds have an inbox, with colluders that omit, revive and invent entries. It finds a rotation that carries nothing at seed 7, and a listing that trusts any vote at seed 1.
One run of the promise check on 20 real processes had 472 saved appends and 129 listings through all nine faults, and no violation. The author of the feature wrote that check too.

## Not built

- Entries with an expiry. The owner of a share acknowledges its stale seeders.
- Revoking a ticket, and deleting an inbox. An idle inbox keeps its control record and its last five generations of acknowledgements.
- Signing in JavaScript with a key that the peer lacks.

# A signed put with a stale sequence was reported as saved (T13, T31)

**Found by** a model's review of the tests and assumptions. An application with its own counter, or a reused number, published with `if_newer=succeed` and got 200, although its record was below one that was saved long before.
Two records with one number could both get 200. Two tests required the first.

**Cause.** With that option, any higher version counted as a concurrent write. That is true only of a number that the next-sequence call has just returned, and nothing checked it.

**Fix.** A client remembers the numbers that it has issued. One is fresh for a minute, and for the first record that uses it; a second record at that client fails with `ErrSuperseded`.
Any other number takes the strict path of `Publish`. `spec/register.pml` violates the order with `WEAK_TRUST_ANY_SEQUENCE`.

**Rejected on paper.** The strict path for all signed records needs no state, but overlapping puts of two JavaScript clients would then end with unknown outcomes. A MAC in the number would work across peers, but the number has only about 12 free bits.

**Cost.** Up to 32,768 remembered numbers. A program that takes its number from another peer, or signs for over a minute, gets 409 without effect if another write has come between, and signs again.

## Ties between two fresh numbers

The checkers' `mayTie` accepts that two overlapping writes of different clients draw one number, and are both saved. For two next-sequence calls on one base, the chance is 1 in 3,577 (computed).
P9 forbids a tie of two *published* records, and the manual had used that word for both paths.

No member can enforce P9 for a put: if a third, higher write arrives first, its registers keep no trace of the two. Failing below that write is the strict path, and overlapping puts must succeed.
Nothing is lost either, since the hashes order the two, as they do two puts that a peer signs. So a signed put with a fresh number is a put, and P9 is about all other signed records.
It now holds for those whatever option they carry, and so for every number that an application chooses. The checkers excuse no tie between such numbers, and are unchanged.

**Tests.** `TestSignedPutSucceedsBelowAHigherWriteOnlyWithAFreshSequence`, `TestSignedPutsWithOneSequenceAreNeverBothSaved` and `TestConditionalRecordWithoutAFreshSequenceFailsBelowAPromise` failed before the fix.
`TestSignedPutFailsOnlyBesideARevocation` now uses fresh numbers, and the HTTP test of signed records expects 409 for its stale one.

## The first fix covered one peer

Two records with one number could still both get 200. A model tester took a number from peer A, saved x with it through peer B, and sent y with it to A with `if_newer=succeed`.
On real processes, y got 200 in 60 of 60 trials, and 14 of 30 checked reads still returned x. The same steps at one peer give 409.

**Cause.** `claimSequences` knows only the records that its own client has written, so the number was still fresh at A, and x passed for a concurrent write.

**Fix.** The prepare of a signed put has the term `RejectsTie`: a member that holds another record with exactly that sequence contests it. The put then gets 409 without effect, and the JavaScript client signs again.
It takes one flag bit and no datagram, and puts that a peer signs do not set it. `spec/register.pml` has the property *reuse*, which `WEAK_FRESH_SEQUENCE_ALLOWS_TIE` violates.

| Option | Verdict |
|---|---|
| Reject ties with promises too, and in the second round | Rejected on paper. It would also order two calls that overlap, but gives an unknown outcome to honest overlapping puts that tie: 1 in 3,577, and about 1 in 7 if both are coalesced |
| A publication leaves a fence | Rejected on paper. It would fail ordinary puts that overlap a publication |

**Cost.** A signed put that draws the number of an overlapping put which is already stored must sign again.

**What remains.** Both records get 200 if the two calls overlap, or if a third, higher record has replaced the first. The second is then a put that a concurrent write has replaced, which its contract allows.

**Tests.** `TestSequenceThatWasUsedThroughAnotherClientIsRefused`, whose first case was the expected failure, and `TestSignedPutThatWasSavedThroughAnotherClientSucceedsAgain`.

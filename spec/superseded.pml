/*
 * A lower half has decided a merge, and the upper half may be recovered alone at any time. The lower
 * half then recovers its own range with a plan that leaves the merge out. The group has seven
 * members (quorum 5, majority 4) with one colluder, who signs everything. Nothing is assumed about
 * the upper half, so any member may become ready in the merge.
 *
 * Checked: once that recovery is proven, the merge can neither answer a read nor become active.
 */
#define HONEST 6
#define QUORUM 5
#define MAJORITY 4

/* voter_count counts the honest members that answer reads in the merge. */
byte voter_count, retirement_count, promise_count;

#if defined(WEAK_PROMISE_IN_THE_MERGE)
#define MAY_PROMISE (!has_retired)
#elif defined(WEAK_PROMISE_AFTER_RETIREMENT)
#define MAY_PROMISE has_left
#else
#define MAY_PROMISE (has_left && !has_retired)
#endif

active [HONEST] proctype member() {
	bool is_ready, has_left, has_retired, has_promised;
end:	do
	:: d_step { !is_ready && !has_left -> is_ready = true; voter_count++ }
	:: d_step { !has_left -> has_left = true; voter_count = voter_count - is_ready; is_ready = false }
	:: d_step { !has_retired && !has_promised -> has_retired = true; retirement_count++ }
	:: d_step { MAY_PROMISE && !has_promised -> has_promised = true; promise_count++ }
	:: d_step { promise_count + 1 >= MAJORITY -> assert(voter_count + 1 < QUORUM && retirement_count + 1 < QUORUM) }
	od
}

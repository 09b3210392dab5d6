/*
 * A plan can name only a few predecessors. The recovery R1 has saved a write and stalled. R2 replaces it and stalls
 * too. R3 names R2 and leaves R1 out. Each has seven members (quorum 5, majority 4) with one colluder, who signs everything.
 *
 * Checked: once R3 has its sources, R1 has no quorum left, and an honest source has the write. R3 finds its
 * sources if the colluder cooperates.
 */
#define HONEST 6
#define QUORUM 5
#define MAJORITY 4

/* The counts are of honest members. A member of R2 stops its takeover when it promises to R3. */
byte first_promise_count, ready_count, ready_promise_count, unready_promise_count;
bool is_planned;

#define IS_SECOND_PROVEN (first_promise_count + 1 >= MAJORITY)
#ifdef WEAK_OMIT_ON_ORDER
#define MAY_PLAN true
#elif defined(WEAK_OMIT_ON_PROOF)
#define MAY_PLAN IS_SECOND_PROVEN
#else
#define MAY_PLAN (IS_SECOND_PROVEN && ready_count + 1 >= MAJORITY)
#endif
#if defined(WEAK_UNREADY_SOURCE) || defined(WEAK_OMIT_ON_ORDER)
#define SOURCE_COUNT (ready_promise_count + unready_promise_count + 1)
#else
#define SOURCE_COUNT (ready_promise_count + 1)
#endif

active proctype recoveries() {
	do
	:: d_step { first_promise_count < HONEST -> first_promise_count++ }
	:: d_step { IS_SECOND_PROVEN && ready_count + unready_promise_count < HONEST -> ready_count++ }
	:: d_step { !is_planned && MAY_PLAN -> is_planned = true }
	:: d_step { is_planned && ready_promise_count < ready_count -> ready_promise_count++ }
	:: d_step { is_planned && ready_count + unready_promise_count < HONEST -> unready_promise_count++ }
	:: d_step { SOURCE_COUNT >= MAJORITY -> assert(ready_promise_count > 0 && HONEST + 1 - first_promise_count < QUORUM) }
	:: d_step { ready_promise_count + unready_promise_count == HONEST -> assert(SOURCE_COUNT >= MAJORITY) }
	od
}

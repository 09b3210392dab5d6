/*
 * The number of promises in an order, for a group of ten (quorum 7, majority 6,
 * f = 3). With s promises the group has s - f - 1 colluders, who sign everything. Each honest member
 * may acknowledge a write, and then promise to this order or to a conflicting one.
 *
 * Checked for s from f + 1 to a majority: a proven order has an honest source for a saved write, and
 * leaves no quorum behind, and its smallest successor tolerates the colluders, until a list says that the network is smaller.
 * Checked for AUTOMATIC, without colluders: two orders from a majority are never both proven.
 * Checked for LATE, below a majority: a newcomer that merges most of s ready survivors gets the write, whatever other newcomers claim.
 */
#define SIZE 10
#define QUORUM 7
#define MAJORITY 6
#define FAULT_LIMIT 3

#ifdef WEAK_EXTRA_COLLUDER
#define COLLUDER_COUNT(promises) ((promises) - FAULT_LIMIT)
#else
#define COLLUDER_COUNT(promises) ((promises) - FAULT_LIMIT - 1)
#endif

#ifdef WEAK_SHRINK_TO_SURVIVORS
#define SUCCESSOR_SIZE(promises) (promises)
#else
#define SUCCESSOR_SIZE(promises) (3 * ((promises) - FAULT_LIMIT - 1) + 1)
#endif

#ifdef WEAK_NEWCOMERS_VOUCH
#define FALSE_SOURCE_COUNT FAULT_LIMIT
#else
#define FALSE_SOURCE_COUNT colluder_count
#endif
#ifdef WEAK_ONE_SURVIVOR_VOUCHES
#define LATE_SOURCE_COUNT 1
#else
#define LATE_SOURCE_COUNT (threshold / 2 + 1)
#endif

byte threshold, colluder_count;
/* ready_count honest survivors have merged all sources, and late_source_count of them have been merged by a newcomer. */
byte ready_count, late_source_count;
/* The counts are of honest members. A holder has acknowledged the write. */
byte open_count, open_holder_count, promise_count, promised_holder_count, other_order_count;

active proctype group() {
#if defined(LATE)
	select (threshold : (FAULT_LIMIT + 1) .. (MAJORITY - 1));
	colluder_count = COLLUDER_COUNT(threshold);
#elif defined(WEAK_AUTOMATIC_MINORITY)
	threshold = SIZE - MAJORITY;
#elif defined(AUTOMATIC)
	threshold = MAJORITY;
#else
	select (threshold : (FAULT_LIMIT + 1) .. MAJORITY);
	colluder_count = COLLUDER_COUNT(threshold);
#ifndef WEAK_EXTRA_COLLUDER
	assert(SUCCESSOR_SIZE(threshold) - (2 * SUCCESSOR_SIZE(threshold) / 3 + 1) >= colluder_count);
#endif
#endif
	open_count = SIZE - colluder_count;
end:	do
	:: d_step { open_count > 0 -> open_count--; open_holder_count++ }
	:: d_step { open_count > 0 -> open_count--; promise_count++ }
	:: d_step { open_count > 0 -> open_count--; other_order_count++ }
	:: d_step { open_holder_count > 0 -> open_holder_count--; promise_count++; promised_holder_count++ }
	:: d_step {
		promise_count + colluder_count >= threshold ->
		assert(promised_holder_count > 0 || open_holder_count + colluder_count < QUORUM);
		assert(SIZE - promise_count < QUORUM);
#ifdef AUTOMATIC
		assert(other_order_count + colluder_count < MAJORITY)
#endif
	}
#ifdef LATE
	:: d_step { promise_count + colluder_count >= threshold && ready_count < promise_count -> ready_count++ }
	:: d_step { late_source_count < ready_count -> late_source_count++ }
	:: d_step { late_source_count + FALSE_SOURCE_COUNT >= LATE_SOURCE_COUNT -> assert(late_source_count > 0) }
#endif
	od
}

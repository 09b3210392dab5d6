/*
 * The number of promises in an order of the supervisor, for a group of ten (quorum 7, majority 6,
 * f = 3). With s promises the group has s - f - 1 colluders, who sign everything. Each honest member
 * may acknowledge a write, and then promise to this order or to a rival from the arbiter.
 *
 * Checked for s from f + 1 to a majority: a proven order has an honest source for a saved write, and
 * leaves no quorum behind, and its smallest successor tolerates the colluders. Checked for RIVAL, where any number of
 * members has answered the supervisor and signed, and the others take no part: the order and its rival are never both proven.
 * Checked for AUTOMATIC, without colluders: the same, whoever has answered.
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

byte threshold, colluder_count, answer_count = SIZE;
/* The counts are of honest members. A holder has acknowledged the write. */
byte open_count, open_holder_count, promise_count, promised_holder_count, rival_count;

active proctype group() {
#ifdef RIVAL
	select (answer_count : MAJORITY .. SIZE);
	colluder_count = COLLUDER_COUNT(MAJORITY);
#ifdef WEAK_MAJORITY_SUFFICES
	threshold = MAJORITY;
#else
	threshold = (answer_count - FAULT_LIMIT > MAJORITY -> answer_count - FAULT_LIMIT : MAJORITY);
#endif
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
	open_count = answer_count - colluder_count;
end:	do
	:: d_step { open_count > 0 -> open_count--; open_holder_count++ }
	:: d_step { open_count > 0 -> open_count--; promise_count++ }
	:: d_step { open_count > 0 -> open_count--; rival_count++ }
	:: d_step { open_holder_count > 0 -> open_holder_count--; promise_count++; promised_holder_count++ }
	:: d_step {
		promise_count + colluder_count >= threshold ->
		assert(promised_holder_count > 0 || open_holder_count + colluder_count < QUORUM);
		assert(SIZE - promise_count < QUORUM);
#if defined(RIVAL) || defined(AUTOMATIC)
		assert(rival_count + colluder_count < MAJORITY)
#endif
	}
	od
}

/*
 * The number of promises in an order of the supervisor, for a group of ten (quorum 7, majority 6,
 * f = 3). With s promises the group has s - f - 1 colluders, who sign everything. Each honest member
 * may acknowledge a write, and then promise to this order or to a rival from the arbiter.
 *
 * Checked for s from f + 1 to a majority: a proven order has an honest source for a saved write, and
 * leaves no quorum behind, and its smallest successor tolerates the colluders, until a list says that the network is smaller. Checked for RIVAL, where any number of
 * members has answered the supervisor and signed, and the others take no part: the order and its rival are never both proven.
 * Checked for AUTOMATIC, without colluders: the same, whoever has answered.
 *
 * In BRIDGED, the supervisor reaches more members than have signed, and asks for no more promises than it has signers. Checked: the
 * signers can prove the order, and it keeps a saved write. It excludes no rival by itself (WEAK_UNRESERVED): reservation.pml does.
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

byte threshold, colluder_count, answer_count = SIZE, signer_count;
/* ready_count honest survivors have merged all sources, and late_source_count of them have been merged by a newcomer. */
byte ready_count, late_source_count;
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
#elif defined(BRIDGED)
	select (answer_count : MAJORITY .. SIZE);
	select (signer_count : MAJORITY .. answer_count);
	threshold = answer_count - FAULT_LIMIT;
#ifndef WEAK_MORE_THAN_THE_SIGNERS
	threshold = (threshold > signer_count -> signer_count : threshold);
#endif
#ifndef WEAK_BELOW_A_MAJORITY
	threshold = (threshold < MAJORITY -> MAJORITY : threshold);
#endif
	assert(threshold <= signer_count);
	colluder_count = COLLUDER_COUNT((threshold < MAJORITY -> MAJORITY : threshold));
#elif defined(LATE)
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
#if defined(RIVAL) || defined(AUTOMATIC) || defined(WEAK_UNRESERVED)
		assert(rival_count + colluder_count < MAJORITY)
#endif
	}
#ifdef LATE
	:: d_step { promise_count + colluder_count >= threshold && ready_count < promise_count -> ready_count++ }
	:: d_step { late_source_count < ready_count -> late_source_count++ }
	:: d_step { late_source_count + FALSE_SOURCE_COUNT >= LATE_SOURCE_COUNT -> assert(late_source_count > 0) }
#endif
	od
}

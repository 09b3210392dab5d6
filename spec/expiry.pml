/*
 * The clocks of a group of seven (quorum 5, majority 4, f = 2). A minority reports any time, because it colludes
 * or its clocks are wrong. The others report the true time. The client hears from any subset.
 *
 * Checked: a decision on an expiry follows the true time, and so does a median whose interval is empty. The end of any
 * interval, from which a lifetime counts, is not before the true time, and a write decides an expiry only by both ends.
 */
#define SIZE 7
#define QUORUM 5
#define MAJORITY 4

#ifdef WEAK_WRONG_MAJORITY
#define WRONG_COUNT MAJORITY
#else
#define WRONG_COUNT (SIZE - MAJORITY)
#endif

#ifdef WEAK_ONE_HONEST_VOTE
#define EQUAL_VOTES 3
#else
#define EQUAL_VOTES MAJORITY
#endif

/* The votes with a time before, at and after the true one. */
byte slow_count, true_count, fast_count;
#define VOTE_COUNT (slow_count + true_count + fast_count)
/* The sorted vote at index, as -1, 0 or 1. */
#define TIME_AT(index) ((index) < slow_count -> -1 : ((index) < slow_count + true_count -> 0 : 1))

#ifdef WEAK_MEDIAN_OF_A_QUORUM
#define IS_EXACT true
#else
#define IS_EXACT (TIME_AT(MAJORITY - 1) == TIME_AT(VOTE_COUNT - MAJORITY))
#endif

/* The interval in which the other members could put the median of all. */
#ifdef WEAK_DECIDE_BY_THE_MEDIAN
#define EARLIEST TIME_AT((VOTE_COUNT - 1) / 2)
#define LATEST EARLIEST
#else
#define EARLIEST TIME_AT(VOTE_COUNT - MAJORITY)
#define LATEST TIME_AT(MAJORITY - 1)
#endif

active proctype client() {
end:	do
	:: d_step { slow_count + fast_count < WRONG_COUNT && VOTE_COUNT < SIZE -> slow_count++ }
	:: d_step { slow_count + fast_count < WRONG_COUNT && VOTE_COUNT < SIZE -> fast_count++ }
	:: d_step { VOTE_COUNT < SIZE -> true_count++ }
	/* Slow clocks call an expired record live, and fast ones a live record expired. */
	:: assert(slow_count < EQUAL_VOTES && fast_count < EQUAL_VOTES)
	:: d_step { VOTE_COUNT >= QUORUM && IS_EXACT -> assert(LATEST == 0) }
	:: d_step { VOTE_COUNT >= QUORUM -> assert(EARLIEST <= 0 && LATEST >= 0) }
	od
}

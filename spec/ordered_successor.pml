/*
 * Why a recovery needs a majority of each ordered successor. A group C of seven has the colluder 0, and
 * its members 4 to 6 are cut off. An order names the successor S, which replaces those by the newcomers
 * 7 to 9. The three then return, and any honest peers crash, as long as C keeps a majority. A second
 * recovery knows the state of every honest survivor. The colluder signs everything.
 *
 * Checked: the second recovery has a source for a write that S has saved. And it can proceed, unless
 * the majority of C depends on a member that was cut off.
 *
 * WEAK_SKIP_UNTOUCHED_ORDER proceeds without a majority of S if no survivor has promised to S or is ready
 * there. The survivors then see the same as in a run in which member 0 is honest and the order was never
 * delivered. So every rule that recovers that run from the majority of C has this counterexample.
 */
#define QUORUM 5
#define MAJORITY 4

/* Sets of honest peers. */
#define OLD_MEMBERS 126 /* 1 to 6 */
#define CUT_OFF 112 /* 4 to 6 */
#ifdef WEAK_EVICT_LIVE_MEMBER
#define NEW_MEMBERS 1926 /* 1, 2 and 7 to 10 */
#else
#define NEW_MEMBERS 910 /* 1 to 3 and 7 to 9 */
#endif
#define LAST_PEER 10

#define bit(set, index) (((set) >> (index)) & 1)
#define count(set) (bit(set, 1) + bit(set, 2) + bit(set, 3) + bit(set, 4) + bit(set, 5) + bit(set, 6) + \
	bit(set, 7) + bit(set, 8) + bit(set, 9) + bit(set, 10))

#ifdef WEAK_SKIP_UNTOUCHED_ORDER
#define MAY_PROCEED (count(survivors & NEW_MEMBERS) + 1 >= MAJORITY || (survivors & (promised | holders)) == 0)
#else
#define MAY_PROCEED (count(survivors & NEW_MEMBERS) + 1 >= MAJORITY)
#endif

/* holders are ready in S, and have acknowledged the write there. */
short promised, holders, survivors;

inline choose_subset(result, candidates) {
	for (index : 1 .. LAST_PEER) {
		if
		:: bit(candidates, index) -> result = result | (1 << index)
		:: skip
		fi
	}
}

active proctype run_recoveries() {
	byte index;
	atomic {
		choose_subset(promised, OLD_MEMBERS);
		if
		:: count(promised) + 1 >= MAJORITY -> choose_subset(holders, NEW_MEMBERS)
		:: skip
		fi;
		choose_subset(survivors, OLD_MEMBERS | NEW_MEMBERS)
	}
	if
	:: count(survivors & OLD_MEMBERS) + 1 >= MAJORITY ->
		assert(!MAY_PROCEED || count(holders) + 1 < QUORUM || (survivors & holders) != 0);
		assert(MAY_PROCEED || count(survivors & OLD_MEMBERS & ~CUT_OFF) + 1 < MAJORITY)
	:: else
	fi
}

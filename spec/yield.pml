/*
 * The race between a merge and a recovery of the upper half alone, in a group of seven (quorum 5,
 * majority 4) with one colluder, the most that a recovery tolerates. The yield is decided, and
 * each honest member may learn that at any time or never. The colluder signs everything.
 *
 * Checked: the lower half never decides the merge if the upper half can request that recovery.
 */
#define HONEST 6
#define QUORUM 5
#define MAJORITY 4

byte stall_count, confirmation_count;

#ifdef WEAK_NO_CONFIRMATION
#define MAY_MERGE true
#else
#define MAY_MERGE (confirmation_count + 1 >= QUORUM)
#endif

#ifdef WEAK_CONFIRM_AFTER_STALL
#define MAY_CONFIRM knows_yield
#else
#define MAY_CONFIRM (knows_yield && !has_stalled)
#endif

active [HONEST] proctype member() {
	bool knows_yield, has_stalled, has_confirmed;
end:	do
	:: d_step { !knows_yield -> knows_yield = true }
	:: d_step { !knows_yield && !has_stalled -> has_stalled = true; stall_count++ }
	:: d_step { MAY_CONFIRM && !has_confirmed -> has_confirmed = true; confirmation_count++ }
	:: d_step { stall_count + 1 >= MAJORITY -> assert(!MAY_MERGE) }
	od
}

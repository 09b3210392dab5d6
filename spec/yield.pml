/*
 * The race between a merge and a recovery of the upper half alone, in a group of seven (quorum 5,
 * majority 4) with one colluder, the most that a recovery tolerates. The yield is decided, and
 * each honest member may learn that at any time or never. The colluder signs everything.
 *
 * Checked: the lower half never decides the merge if the upper half can request that recovery. With
 * OVERDUE, members also request it after their confirmation, because the lower half may be lost. Checked
 * for that: the recovery is never proven if the merge has a quorum of sources in the upper half.
 */
#define HONEST 6
#define QUORUM 5
#define MAJORITY 4

byte stall_count, confirmation_count, promise_count, source_count;

#ifdef WEAK_SOURCE_AFTER_PROMISE
#define MAY_BECOME_SOURCE (!is_source)
#else
#define MAY_BECOME_SOURCE (!is_source && !has_promised)
#endif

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
	bool knows_yield, has_stalled, has_confirmed, has_promised, is_source;
end:	do
	:: d_step { !knows_yield -> knows_yield = true }
	:: d_step { MAY_CONFIRM && !has_confirmed -> has_confirmed = true; confirmation_count++ }
#ifdef OVERDUE
	:: d_step { !has_promised && !is_source -> has_promised = true; promise_count++ }
	:: d_step { MAY_MERGE && MAY_BECOME_SOURCE -> is_source = true; source_count++ }
	:: d_step { promise_count + 1 >= MAJORITY -> assert(source_count + 1 < QUORUM) }
#else
	:: d_step { !knows_yield && !has_stalled -> has_stalled = true; stall_count++ }
	:: d_step { stall_count + 1 >= MAJORITY -> assert(!MAY_MERGE) }
#endif
	od
}

/*
 * An order replaces both halves of a split, and arrives after they became active. The lower half may
 * decide a successor at any time. The upper half then recovers alone, with a plan that lists the
 * order as void, and members that promised to the order promise again. Each half has seven members
 * (quorum 5, majority 4) with one colluder, who signs everything.
 *
 * Checked: the order and that recovery are never both proven, and once the lower half has handed
 * off, no earlier promise blocks the upper half.
 */
#define HONEST 6
#define QUORUM 5
#define MAJORITY 4
#define FAULT_LIMIT 2

/* The counts are of honest members. ready_count belongs to the successor of the lower half. */
byte lower_frozen_count, lower_promise_count, ready_count;
byte upper_promise_count, repeated_promise_count, first_promise_count;
bool is_decided;

#if defined(WEAK_VOID_WHEN_LATE)
#define IS_VOID true
#elif defined(WEAK_VOID_ON_DECISION)
#define IS_VOID is_decided
#elif defined(WEAK_NEVER_VOID)
#define IS_VOID false
#else
#define IS_VOID (ready_count + 1 > FAULT_LIMIT)
#endif

#define HAS_OPEN_LOWER_MEMBER (lower_frozen_count + lower_promise_count < HONEST)
#define HAS_OPEN_UPPER_MEMBER (upper_promise_count + first_promise_count < HONEST)
#define IS_ORDER_PROVEN (lower_promise_count + 1 >= MAJORITY && upper_promise_count + 1 >= MAJORITY)
#define IS_RECOVERY_PROVEN (first_promise_count + repeated_promise_count + 1 >= MAJORITY)

active proctype halves() {
	do
	:: d_step { !is_decided -> is_decided = true }
	:: d_step { is_decided && HAS_OPEN_LOWER_MEMBER -> lower_frozen_count++ }
	:: d_step { HAS_OPEN_LOWER_MEMBER -> lower_promise_count++ }
	:: d_step { lower_frozen_count + 1 >= QUORUM && ready_count < HONEST -> ready_count++ }
	:: d_step { HAS_OPEN_UPPER_MEMBER -> upper_promise_count++ }
	:: d_step { IS_VOID && HAS_OPEN_UPPER_MEMBER -> first_promise_count++ }
	:: d_step { IS_VOID && repeated_promise_count < upper_promise_count -> repeated_promise_count++ }
	:: else -> break
	od;
	/* The counts only grow, so the final states cover all others. */
	assert(!(IS_ORDER_PROVEN && IS_RECOVERY_PROVEN));
	assert(ready_count == 0 || IS_RECOVERY_PROVEN)
}

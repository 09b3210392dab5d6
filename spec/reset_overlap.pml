/*
 * Two resets of one range. The second lists the first, and its loader runs at any moment of the first, which may also stop
 * for good at any step. No supervisor remembers anything: the second loader knows the old group, and learns of the first
 * reset's group only from the old members. Each group has four members (quorum 3) with one colluder.
 *
 * Before a loader opens its group, it commits: a quorum of the sealed members store that group as their successor. A member
 * that has the second reset refuses the commit of the first. A sealed member deletes its records once the range serves.
 * If the old members are gone, the first loader instead marks its reset in the list, which the supervisors refuse once they
 * hold the second. Those members may return for the second loader, which then needs the marked reset's group.
 *
 * Checked: when the second group opens, it has every saved write, and the first can neither answer nor save another.
 */
#define HONEST 3
#define QUORUM 3

/* The old group has saved version 1 on its first two honest members. The first new group can save version 2. */
byte old_version[HONEST], first_version[HONEST];
/* old_reset is the last reset that a member holds. */
byte old_reset[HONEST];
bool has_committed[HONEST], has_released[HONEST], is_first_sealed[HONEST];
bool supplied_first[HONEST], supplied_second[HONEST], first_supplied_second[HONEST];
byte saved_version = 1, first_export, second_export;
bool is_first_exported, is_first_open, is_first_named, is_first_forced, is_second_published;

#define COUNT(f) (f[0] + f[1] + f[2] + 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(m, version) (first_version[m] >= version)
#define HOLDER_COUNT(version) (HAS(0, version) + HAS(1, version) + HAS(2, version) + 1)
#define IS_FIRST_LOADED (is_first_exported && HOLDER_COUNT(first_export) >= QUORUM)
#define IS_FIRST_SERVING (is_first_open && HONEST - (COUNT(is_first_sealed) - 1) + 1 >= QUORUM)

#ifdef WEAK_NO_COMMIT
#define IS_COMMITTED true
#else
#define IS_COMMITTED (COUNT(has_committed) >= QUORUM || is_first_forced)
#endif
#ifdef WEAK_FORCED_OPEN_UNMARKED
#define LACKS_MARKED_GROUP false
#else
#define LACKS_MARKED_GROUP (is_first_forced && !is_first_named)
#endif
#ifdef WEAK_COMMIT_AFTER_LATER_RESET
#define MAY_COMMIT(m) (old_reset[m] >= 1)
#else
#define MAY_COMMIT(m) (old_reset[m] == 1)
#endif
#ifdef WEAK_RELEASED_MEMBER_COUNTS
#define MAY_SUPPLY(m) true
#else
#define MAY_SUPPLY(m) (!has_released[m])
#endif
#ifdef WEAK_LOADING_GROUP_SUFFICES
#define NEEDS_OLD_GROUP (!is_first_named)
#else
/* An open configuration shows that the load was complete. */
#define NEEDS_OLD_GROUP (!is_first_named || !is_first_open)
#endif

#define MEMBERS(m) \
	:: d_step { old_reset[m] < 2 -> old_reset[m]++; is_second_published = is_second_published || old_reset[m] == 2 } \
	:: d_step { !is_first_exported && old_reset[m] == 1 && !has_released[m] -> \
		supplied_first[m] = true; first_export = MAX(first_export, old_version[m]) } \
	:: d_step { is_first_exported && !is_first_sealed[m] -> first_version[m] = MAX(first_version[m], first_export) } \
	:: d_step { IS_FIRST_LOADED && MAY_COMMIT(m) && !has_released[m] -> has_committed[m] = true } \
	:: d_step { old_reset[m] == 1 && is_first_open -> has_released[m] = true; has_committed[m] = false; old_version[m] = 0 } \
	:: d_step { is_first_open && !is_first_sealed[m] -> first_version[m] = 2 } \
	:: d_step { old_reset[m] == 2 && MAY_SUPPLY(m) && !supplied_second[m] -> \
		supplied_second[m] = true; second_export = MAX(second_export, old_version[m]); \
		is_first_named = is_first_named || has_committed[m] } \
	:: d_step { is_first_named && !first_supplied_second[m] -> \
		is_first_sealed[m] = true; first_supplied_second[m] = true; second_export = MAX(second_export, first_version[m]) }

active proctype range() {
	old_version[0] = 1;
	old_version[1] = 1;
end:	do
	MEMBERS(0) MEMBERS(1) MEMBERS(2)
	:: d_step { COUNT(supplied_first) >= QUORUM -> is_first_exported = true }
	:: d_step { IS_FIRST_LOADED && !is_second_published -> is_first_forced = true }
	:: d_step { IS_FIRST_LOADED && IS_COMMITTED -> is_first_open = true }
	:: d_step { HOLDER_COUNT(2) >= QUORUM -> saved_version = 2 }
	/* A colluder can name the first group at any time, because its proof is public. */
	:: d_step { is_first_named = true }
	/* Once true, this stays true unless the first group opens, so it also checks all that happens after the second opens. */
	:: d_step { !LACKS_MARKED_GROUP && (!NEEDS_OLD_GROUP || COUNT(supplied_second) >= QUORUM) &&
		(!is_first_named || COUNT(first_supplied_second) >= QUORUM) ->
#ifdef WITNESS_ABANDONED_RESET
		assert(is_first_named || !is_first_exported);
#endif
		assert(second_export >= saved_version && !IS_FIRST_SERVING) }
	od
}

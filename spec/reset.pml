/*
 * A reset of one range of seven members (quorum 5, majority 4, one colluder), at any moment of a handoff or a recovery.
 * The successor is a configuration of seven whose members the list of resets reaches separately. It stands for an ordinary
 * successor, a half of a split, a merge, whose members are all those of the other half, and a recovery.
 *
 * The list reaches each member at any time or never. A member without it goes on saving writes, answering reads, freezing,
 * retiring and promising. A member with it is sealed. It supplies its records, and names its successor if it has one.
 * The loader needs suppliers in the old configuration, and in the successor if one of those has named it.
 *
 * Checked: no read of any of the three groups returns a version older than a saved write.
 *
 * By default the loader needs a quorum of suppliers, and the operator asserts nothing. FEW_SUPPLIERS (4) and DISCARD (none, and
 * a new era) hold only with ASSERTED: when the new group opens, the old one has no unknown successor, and the members
 * that can still act without the list are no majority, the colluder included.
 */
#define HONEST 6
#define QUORUM 5
#define MAJORITY 4
#if defined(DISCARD)
#define THRESHOLD 0
#elif defined(WEAK_SUPPLIERS_BELOW_FAULT_LIMIT)
#define THRESHOLD 3
#elif defined(FEW_SUPPLIERS)
#define THRESHOLD 4
#else
#define THRESHOLD QUORUM
#endif

/* Members are interchangeable, so the model counts the honest ones in each state: [has the write][stage][progress]. */
#define OPEN 0
#define FROZEN 1
#define RETIRED 2
#define PROMISED 3
#define UNINFORMED 0
#define SEALED 1
#define OLD(write, stage, progress) old_count[(write) * 8 + (stage) * 2 + (progress)]
#define NEXT(write, progress) next_count[(write) * 2 + (progress)]
byte old_count[16], next_count[4];

/* Version 0 is stored everywhere. The old group can save 1, its successor 2, and the new group 3. */
byte saved_version, exported_version, loaded_version;
/* The counts of signatures include those of members that have moved on since. */
byte frozen_count, retired_count, promise_count, write_count, next_write_count, old_supplier_count, next_supplier_count;
bool is_successor_named, is_exported, is_loaded, is_open;

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IS_RECOVERED (promise_count + 1 >= MAJORITY)
/* A checkpoint lets the successor answer reads before anyone has retired. */
#define IS_SUCCESSOR_READY (frozen_count + 1 >= QUORUM || IS_RECOVERED)
#define IS_SUCCESSOR_ACTIVE (retired_count + 1 >= QUORUM || IS_RECOVERED)

#ifdef WEAK_SEALED_MEMBER_ACKNOWLEDGES
#define MAY_STORE(progress) true
#else
#define MAY_STORE(progress) (progress == UNINFORMED)
#endif
#ifdef WEAK_SEALED_MEMBER_LEAVES
#define MAY_LEAVE(progress) true
#else
#define MAY_LEAVE(progress) (progress == UNINFORMED)
#endif
#ifdef WEAK_SEALED_MEMBER_ANSWERS
#define READERS(write, stage) (OLD(write, stage, UNINFORMED) + OLD(write, stage, SEALED))
#else
#define READERS(write, stage) OLD(write, stage, UNINFORMED)
#endif
#define OLD_READERS(write) (READERS(write, OPEN) + READERS(write, FROZEN))
#define NEXT_READERS (NEXT(0, UNINFORMED) + NEXT(1, UNINFORMED))
#if defined(WEAK_FROZEN_MEMBER_NAMES_NOTHING)
#define NAMES_SUCCESSOR(stage) (stage >= RETIRED)
#elif defined(WEAK_PROMISED_MEMBER_NAMES_NOTHING)
#define NAMES_SUCCESSOR(stage) (stage == FROZEN || stage == RETIRED)
#else
#define NAMES_SUCCESSOR(stage) (stage != OPEN)
#endif
#ifdef WEAK_VOLATILE_SEAL
#define FORGET(write, stage) :: d_step { is_exported && MOVE(OLD(write, stage, SEALED), OLD(write, stage, UNINFORMED)) }
#else
#define FORGET(write, stage)
#endif
#ifdef WEAK_OPEN_BEFORE_LOAD
#define IS_LOADED true
#else
#define IS_LOADED is_loaded
#endif
#ifdef ASSERTED
#define UNINFORMED_COUNT(write) (OLD(write, OPEN, UNINFORMED) + OLD(write, FROZEN, UNINFORMED))
#define IS_ASSERTION_TRUE (frozen_count + promise_count == 0 && UNINFORMED_COUNT(0) + UNINFORMED_COUNT(1) + 1 < MAJORITY)
#else
#define IS_ASSERTION_TRUE true
#endif
/* In a new era, a read reports "unavailable" until the key is written again. */
#if defined(DISCARD) && !defined(WEAK_DISCARD_KEEPS_ERA)
#define RETURNS_VERSION (loaded_version == 3)
#else
#define RETURNS_VERSION true
#endif

#define MOVE(from, to) from > 0 -> from--; to++
#define LEAVE(write, progress) \
	:: d_step { MAY_LEAVE(progress) && MOVE(OLD(write, OPEN, progress), OLD(write, FROZEN, progress)); frozen_count++ } \
	:: d_step { MAY_LEAVE(progress) && IS_SUCCESSOR_READY && MOVE(OLD(write, FROZEN, progress), OLD(write, RETIRED, progress)); retired_count++ } \
	:: d_step { MAY_LEAVE(progress) && MOVE(OLD(write, OPEN, progress), OLD(write, PROMISED, progress)); promise_count++ }
#define STORE(progress) :: d_step { MAY_STORE(progress) && MOVE(OLD(0, OPEN, progress), OLD(1, OPEN, progress)); write_count++ }
/* Before the export ends, a sealed member that supplies nothing is like one that takes no step. */
#define SEAL(write, stage) FORGET(write, stage) \
	:: d_step { is_exported && MOVE(OLD(write, stage, UNINFORMED), OLD(write, stage, SEALED)) } \
	:: d_step { THRESHOLD > 0 && !is_exported && MOVE(OLD(write, stage, UNINFORMED), OLD(write, stage, SEALED)); \
		old_supplier_count++; exported_version = MAX(exported_version, write); \
		is_successor_named = is_successor_named || NAMES_SUCCESSOR(stage) }
#define OLD_MEMBERS(write) LEAVE(write, UNINFORMED) LEAVE(write, SEALED) \
	SEAL(write, OPEN) SEAL(write, FROZEN) SEAL(write, RETIRED) SEAL(write, PROMISED)
/* A member of the successor seals when the loader asks it, whether or not it has heard of its slot. */
#define NEXT_MEMBERS(write) \
	:: d_step { is_successor_named && !is_exported && MOVE(NEXT(write, UNINFORMED), NEXT(write, SEALED)); \
		next_supplier_count++; exported_version = MAX(exported_version, 2 * write) }

active proctype range() {
	OLD(0, OPEN, UNINFORMED) = HONEST;
	NEXT(0, UNINFORMED) = HONEST;
end:	do
	STORE(UNINFORMED) STORE(SEALED) OLD_MEMBERS(0) OLD_MEMBERS(1) NEXT_MEMBERS(0) NEXT_MEMBERS(1)
	/* The old group and its successor. Their colluders acknowledge each write, and vote for any version. */
	:: d_step { write_count + 1 >= QUORUM -> saved_version = MAX(saved_version, 1) }
	:: d_step { OLD_READERS(0) + 1 >= QUORUM -> assert(saved_version == 0) }
	:: d_step { OLD_READERS(0) + OLD_READERS(1) + 1 >= QUORUM -> assert(saved_version <= 1) }
	:: d_step { IS_SUCCESSOR_ACTIVE && MOVE(NEXT(0, UNINFORMED), NEXT(1, UNINFORMED)); next_write_count++ }
	:: d_step { next_write_count + 1 >= QUORUM -> saved_version = MAX(saved_version, 2) }
	:: d_step { IS_SUCCESSOR_READY && NEXT_READERS + 1 >= QUORUM -> assert(saved_version <= 2) }
	/* The loader. A colluder counts as a supplier, and supplies and names nothing. */
	:: d_step { old_supplier_count + 1 >= THRESHOLD && (!is_successor_named || next_supplier_count + 1 >= THRESHOLD) -> is_exported = true }
	:: d_step { is_exported && !is_loaded -> is_loaded = true; loaded_version = MAX(loaded_version, exported_version) }
	:: d_step { is_exported && IS_LOADED && IS_ASSERTION_TRUE -> is_open = true }
	/* The new group. */
	:: d_step { is_open -> loaded_version = 3; saved_version = 3 }
	:: d_step { is_open && RETURNS_VERSION -> assert(loaded_version >= saved_version) }
#ifdef WITNESS_WRITE_OF_SUCCESSOR
	:: d_step { is_open -> assert(loaded_version != 2) }
#endif
	od
}

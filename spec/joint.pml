/*
 * One write during the handoff from e to e+1. Each has four members, one colluder and a quorum of
 * three. Honest members 0 and 1 and the colluder continue; member 2 leaves and member 3 joins.
 * The colluder casts any vote and signs any root, so two honest members decide.
 *
 * Property: once the write is saved, neither a read in e or e+1 nor the checkpoint of e+1 can miss it.
 */
#define OLD_MEMBERS 7
#define NEW_MEMBERS 11
#define count_members(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + (((set) >> 3) & 1))
#define is_quorum(set) (count_members(set) >= 2)
#define has(set) (((set) >> _pid) & 1)
#define add(set) set = set | (1 << _pid)
#define remove(set) set = set & ~(1 << _pid)

#if defined(WEAK_DEPARTING_MEMBER_COUNTS)
#define is_saved (is_quorum(ordinary) || is_quorum(joint))
#elif defined(WEAK_MIXED_VOTES)
#define is_saved (is_quorum(ordinary) || is_quorum((ordinary | joint) & NEW_MEMBERS))
#else
#define is_saved (is_quorum(ordinary) || is_quorum(joint & NEW_MEMBERS))
#endif

/* Sets of honest members. A snapshot is the state at the freeze, which the checkpoint covers. */
byte holders, ordinary, joint, joint_key_holders;
byte frozen, snapshot_holders, restarted, ready, frozen_next, next_snapshot_holders;
#define has_empty_checkpoint is_quorum(frozen & ~snapshot_holders)

inline acknowledge_jointly() {
#ifdef WEAK_FROZEN_IN_SUCCESSOR
	has(frozen) && !has(restarted);
#else
	has(frozen) && !has(restarted) && !has(frozen_next);
#endif
	add(holders); add(joint); add(joint_key_holders)
}

/* A quorum of snapshots lacks the key. */
inline discard_key() {
#if defined(WEAK_DISCARD_JOINT_KEY)
	has(frozen) && has_empty_checkpoint && !has(ready) && !has(restarted);
#elif defined(WEAK_DISCARD_AFTER_RESTART)
	has(frozen) && has_empty_checkpoint && !has(ready) && !has(joint_key_holders);
#else
	has(frozen) && has_empty_checkpoint && !has(ready) && !has(restarted) && !has(joint_key_holders);
#endif
	remove(holders); remove(snapshot_holders)
}

active [4] proctype run_member() {
end:	do
	:: d_step { has(OLD_MEMBERS & ~frozen); add(holders); add(ordinary) }
	:: d_step { has(OLD_MEMBERS & ~frozen); add(frozen); snapshot_holders = snapshot_holders | (holders & (1 << _pid)) }
	:: d_step { acknowledge_jointly() }
	:: d_step { discard_key() }
	:: d_step { has(frozen); add(restarted); remove(joint_key_holders) }
	:: d_step { has(NEW_MEMBERS) && has_empty_checkpoint; add(ready) }
	:: d_step { has(NEW_MEMBERS) && is_quorum(frozen) && snapshot_holders != 0; add(holders); add(ready) }
	:: d_step { has(ready & ~frozen_next); add(frozen_next); next_snapshot_holders = next_snapshot_holders | (holders & (1 << _pid)) }
	:: assert(!is_saved || !is_quorum(OLD_MEMBERS & ~holders) && !is_quorum(ready & ~holders) && !is_quorum(frozen_next & ~next_snapshot_holders))
	od
}

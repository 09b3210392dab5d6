/*
 * Handoff of one key between groups of four, each with three honest members and one colluder.
 *
 * -DSPLIT gives the old configuration two successors, and -DMERGE gives the new one two
 * predecessors. The key belongs to configuration 0 on each side; configuration 1 is the other
 * half. The colluder acknowledges and announces everything, stores nothing and votes stale, so a
 * quorum needs QUORUM - 1 honest members.
 *
 * Checked: no read returns a version below one that was saved before the read began, and no new
 * configuration accepts writes while a sibling lacks a ready quorum.
 */
#define HONEST 3
#define QUORUM 3
#define LAST_VERSION 2

#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1))
#define IS_QUORUM(mask) (COUNT(mask) + 1 >= QUORUM)
#define HAS(mask, member) ((mask) >> (member) & 1)
#define SELF (1 << _pid)

byte old_version[HONEST], new_version[HONEST];
byte frozen[2], retired[2], ready[2];
byte version = 1, saved, old_acks, new_acks;
byte read_floor, old_stale_votes, new_stale_votes;

#if defined(SPLIT) && !defined(WEAK_RETIRE_ON_ONE_HALF)
#define SUCCESSORS_ARE_READY (IS_QUORUM(ready[0]) && IS_QUORUM(ready[1]))
#else
#define SUCCESSORS_ARE_READY IS_QUORUM(ready[0])
#endif

#if defined(WEAK_NO_RETIREMENT)
#define IS_ACTIVE IS_QUORUM(ready[0])
#elif defined(WEAK_RETIRE_ONE_PREDECESSOR)
#define IS_ACTIVE IS_QUORUM(retired[1])
#elif defined(MERGE)
#define IS_ACTIVE (IS_QUORUM(retired[0]) && IS_QUORUM(retired[1]))
#else
#define IS_ACTIVE IS_QUORUM(retired[0])
#endif

#if defined(WEAK_MERGE_ONE_PREDECESSOR)
#define HAS_MERGED IS_QUORUM(frozen[1])
#elif defined(WEAK_FEW_SOURCES)
#define HAS_MERGED (sources != 0)
#elif defined(MERGE)
#define HAS_MERGED (IS_QUORUM(sources) && IS_QUORUM(frozen[1]))
#else
#define HAS_MERGED IS_QUORUM(sources)
#endif

#ifdef WEAK_SKIP_FREEZE
#define ACCEPTS_OLD_WRITES (!HAS(retired[0], _pid))
#else
#define ACCEPTS_OLD_WRITES (!HAS(frozen[0], _pid))
#endif

/* A late member merges f + 1 ready members: the colluder and an honest one. */
#ifdef WEAK_LATE_MEMBER_TRUSTS_ONE
#define HAS_CAUGHT_UP (ready[0] != 0)
#else
#define HAS_CAUGHT_UP (ready_sources != 0)
#endif

inline acknowledge(stored, acks) {
	stored = version;
	acks = acks | SELF;
	saved = (IS_QUORUM(acks) -> version : saved)
}

inline vote_stale(votes) {
	votes = votes | SELF;
	assert(!IS_QUORUM(votes))
}

#define COPY(mask, source, from) \
	mask = mask | 1 << source; new_version[_pid] = (from[source] > new_version[_pid] -> from[source] : new_version[_pid])
#define MERGE_FROZEN(source) d_step { !HAS(ready[0], _pid) && HAS(frozen[0] & ~sources, source) -> COPY(sources, source, old_version) }
#define MERGE_READY(source) d_step { !HAS(ready[0], _pid) && HAS(ready[0] & ~ready_sources, source) -> COPY(ready_sources, source, new_version) }

/* Process i plays honest member i of every configuration. Their stores are separate. */
active [HONEST] proctype member() {
	byte sources, ready_sources;
end:	do
	:: d_step { ACCEPTS_OLD_WRITES && !HAS(old_acks, _pid) -> acknowledge(old_version[_pid], old_acks) }
	:: d_step { !HAS(frozen[0], _pid) -> frozen[0] = frozen[0] | SELF }
	:: MERGE_FROZEN(0) :: MERGE_FROZEN(1) :: MERGE_FROZEN(2)
	:: MERGE_READY(0) :: MERGE_READY(1) :: MERGE_READY(2)
	:: d_step { !HAS(ready[0], _pid) && (HAS_MERGED || HAS_CAUGHT_UP) -> ready[0] = ready[0] | SELF; sources = 0; ready_sources = 0 }
	:: d_step { HAS(frozen[0] & ~retired[0], _pid) && SUCCESSORS_ARE_READY -> retired[0] = retired[0] | SELF }
	:: d_step {
		IS_ACTIVE && HAS(ready[0] & ~new_acks, _pid) ->
#ifdef SPLIT
		assert(IS_QUORUM(ready[1]));
#endif
		acknowledge(new_version[_pid], new_acks)
	}
	:: d_step { !HAS(retired[0] | old_stale_votes, _pid) && old_version[_pid] < read_floor -> vote_stale(old_stale_votes) }
	:: d_step { HAS(ready[0] & ~new_stale_votes, _pid) && new_version[_pid] < read_floor -> vote_stale(new_stale_votes) }
#ifdef SPLIT
	:: d_step { IS_QUORUM(frozen[0]) && !HAS(ready[1], _pid) -> ready[1] = ready[1] | SELF }
#endif
#ifdef MERGE
	:: d_step { !HAS(frozen[1], _pid) -> frozen[1] = frozen[1] | SELF }
	:: d_step { HAS(frozen[1] & ~retired[1], _pid) && SUCCESSORS_ARE_READY -> retired[1] = retired[1] | SELF }
#endif
	od
}

active proctype clients() {
end:	do
	:: d_step { version < LAST_VERSION -> version++; old_acks = 0; new_acks = 0 }
	:: d_step { read_floor == 0 && saved > 0 -> read_floor = saved }
	od
}

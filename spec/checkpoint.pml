/*
 * The checkpoint of one handoff, for one key. Three honest members and one colluder form a group
 * whose quorum is three. The colluder acknowledges every write, signs every root, proposes any root
 * and supplies any version. Version 1 was saved in an earlier epoch; version 2 is written now.
 *
 * Property: what a successor stores is no older than any version that is ever saved.
 * handoff.pml continues from there, with the ready and retire steps.
 */
#define HONEST_COUNT 3
#define MAX_VERSION 2
#ifdef WEAK_SMALL_QUORUM
#define HONEST_SIGNER_COUNT 1
#else
#define HONEST_SIGNER_COUNT 2
#endif
#define count_members(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))

/* Member 2 was not in the ready quorum, so it may never have taken version 1 over. */
byte stored[HONEST_COUNT] = { 1, 1, 0 };
bool is_ready[HONEST_COUNT] = { 1, 1, 0 };
byte highest_acknowledged[HONEST_COUNT], frozen_version[HONEST_COUNT];
bool is_frozen[HONEST_COUNT], has_snapshot[HONEST_COUNT];
/* Sets of honest members, by version. */
byte acknowledgers[MAX_VERSION + 1], signers[MAX_VERSION + 1];
byte highest_saved = 1, lowest_taken_over = MAX_VERSION;

inline store_version(member, version) {
	stored[member] = (version > stored[member] -> version : stored[member])
}

inline acknowledge_write(member, version) {
	is_ready[member] && !is_frozen[member] && version > 1 && version >= stored[member];
	store_version(member, version);
	highest_acknowledged[member] = version;
	acknowledgers[version] = acknowledgers[version] | (1 << member);
	if
	:: count_members(acknowledgers[version]) >= 2 && version > highest_saved -> highest_saved = version
	:: else
	fi
}

inline take_snapshot(member) {
#ifndef WEAK_SNAPSHOT_BEFORE_FREEZE
	is_frozen[member];
#endif
	has_snapshot[member] = true;
#ifdef WEAK_COVERS_ONLY_ACKNOWLEDGED
	frozen_version[member] = highest_acknowledged[member]
#else
	frozen_version[member] = stored[member]
#endif
}

inline sign_root(member, version) {
#ifdef WEAK_NO_COVERAGE_CHECK
	is_frozen[member] && has_snapshot[member];
#else
	is_frozen[member] && has_snapshot[member] && version >= frozen_version[member];
#endif
	signers[version] = signers[version] | (1 << member)
}

inline restart_member(member) {
	has_snapshot[member] = false;
	frozen_version[member] = 0;
#ifdef WEAK_VOLATILE_FREEZE
	is_frozen[member] = false
#endif
}

inline take_over(version) {
#ifdef WEAK_UNVERIFIED_DIFFERENCE
	count_members(signers[MAX_VERSION]) >= HONEST_SIGNER_COUNT;
#else
	count_members(signers[version]) >= HONEST_SIGNER_COUNT;
#endif
	lowest_taken_over = (version < lowest_taken_over -> version : lowest_taken_over)
}

/* One process for each pair of a member and a version. */
active [HONEST_COUNT * (MAX_VERSION + 1)] proctype run_steps() {
	byte member = _pid % HONEST_COUNT, version = _pid / HONEST_COUNT;
end:	do
	:: d_step { acknowledge_write(member, version) }
	:: d_step { version > 0; store_version(member, version); is_ready[member] = true }
	:: is_frozen[member] = true
	:: d_step { take_snapshot(member) }
	:: d_step { sign_root(member, version) }
	:: d_step { restart_member(member) }
	:: d_step { take_over(version) }
	:: assert(lowest_taken_over >= highest_saved)
	od
}

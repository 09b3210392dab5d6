/*
 * Partial votes in a recovered configuration of seven, with two colluders and a quorum of five. The
 * colluders cast any vote and call it complete, so three honest voters decide. A predecessor has saved
 * one record, which a member gets with its takeover, and a client writes another. Members take over, restart
 * and freeze at any time. A frozen member still votes on reads. A restart may restore an empty data directory.
 *
 * ORDINARY_HANDOFF is an active successor of an agreement. Joint acknowledgements in its predecessor may have
 * saved the new record, so that takes no complete vote, and a member may still be pruning for the checkpoint.
 *
 * Checked: no read misses either saved record, no record that conflicts with the old one is saved, and the sources of
 * the next handoff, or of a catch-up, hold the new one.
 */
#define HONEST 31
#define COLLUDER_COUNT 2
#define QUORUM 5
#ifdef WEAK_FEW_COMPLETE_VOTES
#define MIN_COMPLETE 2
#else
#define MIN_COMPLETE 3
#endif

#define bit(set, index) (((set) >> (index)) & 1)
#define count_votes(set) (COLLUDER_COUNT + bit(set, 0) + bit(set, 1) + bit(set, 2) + bit(set, 3) + bit(set, 4))
#define is_decisive(set, complete_set) (count_votes(set) >= QUORUM && count_votes(complete_set) >= MIN_COMPLETE)
#define has(set) bit(set, _pid)
#define add(set) set = set | (1 << _pid)
#define remove(set) set = set & ~(1 << _pid)

/* Sets of honest members. complete ones hold the old record, and holders the new one. */
byte complete, holders, acknowledged, complete_acknowledged, restored, frozen, snapshot_holders;

#ifdef WEAK_RESTORED_MEMBER_VOTES
#define readers HONEST
#else
#define readers (HONEST & ~restored)
#endif
#define voters (readers & ~frozen)
#ifdef WEAK_VOTE_AFTER_FREEZE
#define writers (voters | frozen & ~complete)
#else
#define writers voters
#endif
#ifdef WEAK_ANY_COMPLETE_VOTE_COUNTS
#define can_decide(set) is_decisive(readers & (set), readers & complete)
#else
#define can_decide(set) is_decisive(readers & (set), readers & (set) & complete)
#endif
#ifdef ORDINARY_HANDOFF
#define is_saved (count_votes(acknowledged) >= QUORUM)
#else
#define is_saved is_decisive(acknowledged, complete_acknowledged)
#endif

active [5] proctype run_member() {
end:	do
	:: d_step { has(readers); add(complete) }
	:: d_step { has(writers); add(holders); add(acknowledged); complete_acknowledged = complete_acknowledged | (complete & (1 << _pid)) }
	:: d_step { has(readers); add(restored); remove(holders); remove(complete) }
	:: d_step { has(voters & ~restored); add(frozen); snapshot_holders = snapshot_holders | (holders & (1 << _pid)) }
#ifdef WEAK_PARTIAL_VOTER_DISCARDS
	:: d_step { has(readers & ~complete); remove(holders) }
#endif
	/* Members without the old record vote for its absence, and acknowledge another record with its sequence. */
	:: assert(!can_decide(~complete))
	:: assert(!is_saved || !can_decide(~holders) && count_votes(frozen & ~snapshot_holders) < QUORUM)
	/* A restarted member that has the old record catches up from any quorum of voters. */
	:: assert(!is_saved || count_votes(voters & ~holders) < QUORUM)
	od
}

/*
 * Restores from files in a group of four with one colluder, which acknowledges, retires and votes at will.
 * Each honest member may acknowledge a write and retire, and may be restored at any time to before both. Its identity is
 * then discarded.
 *
 * Checked: no quorum votes without the write once a quorum has acknowledged it, or at all once a quorum has retired.
 */
#define QUORUM 3

#define bit(set, index) (((set) >> (index)) & 1)
#define count_votes(set) (1 + bit(set, 0) + bit(set, 1) + bit(set, 2))
#define has(set) bit(set, _pid)
#define add(set) set = set | (1 << _pid)
#define remove(set) set = set & ~(1 << _pid)
#define voters (7 & ~discarded & ~retired)

/* Sets of honest members. holders and retired are on their disks; others keep acknowledgements and retirements. */
byte holders, retired, acknowledgements, retirements, discarded;

active [3] proctype run_member() {
end:	do
	:: d_step { has(voters); add(holders); add(acknowledgements) }
	:: d_step { has(voters); add(retired); add(retirements) }
	:: d_step { add(discarded); remove(holders); remove(retired) }
#ifdef WEAK_CATCH_UP_KEEPS_IDENTITY
	/* The member merges a quorum of the others, which is all of them. */
	:: d_step { has(discarded) && count_votes(voters) >= QUORUM; holders = holders | ((holders != 0) << _pid); remove(discarded) }
#endif
	:: assert(count_votes(acknowledgements) < QUORUM || count_votes(voters & ~holders) < QUORUM)
	:: assert(count_votes(retirements) < QUORUM || count_votes(voters) < QUORUM)
	od
}

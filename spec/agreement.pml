/*
 * Single-shot agreement in a group of four: three honest members and one colluder.
 *
 * The colluder signs every vote, so a certificate exists as soon as QUORUM - 1 honest members
 * have voted. Every proposer may equivocate, every fresh value is justified, and any
 * certificate may reach any member at any time, or never.
 *
 * Checked: no two values get a quorum of precommits.
 */
#define HONEST 3
#define ROUNDS 3
#ifdef WEAK_SMALL_QUORUM
#define QUORUM 2
#else
#define QUORUM 3
#endif

#define INDEX(r, v) (2 * ((r) - 1) + (v) - 1)
#define IS_CERTIFIED(votes, r, v) (votes[INDEX(r, v)] + 1 >= QUORUM)

byte prevotes[2 * ROUNDS];
byte precommits[2 * ROUNDS];
byte decided;

inline cast_prevote(value) {
	prevotes[INDEX(round, value)]++;
	prevote_round = round
}

#ifdef WEAK_IGNORE_LOCK
#define MAY_PREVOTE(v) (prevote_round < round)
#else
#define MAY_PREVOTE(v) (prevote_round < round && (lock_round == 0 || lock_value == v))
#endif

#ifdef WEAK_ANY_LOCK
#define MAY_LOCK(r, v) (IS_CERTIFIED(prevotes, r, v) && (lock_round != r || lock_value != v))
#else
#define MAY_LOCK(r, v) (IS_CERTIFIED(prevotes, r, v) && r > lock_round)
#endif

#ifdef WEAK_LATE_PRECOMMIT
#define MAY_PRECOMMIT (lock_round > precommit_round)
#else
#define MAY_PRECOMMIT (lock_round == round && precommit_round < round)
#endif

#define LOCK(r, v) d_step { MAY_LOCK(r, v) -> lock_round = r; lock_value = v }

active [HONEST] proctype member() {
	byte round = 1, prevote_round, precommit_round, lock_round, lock_value;
end:	do
	:: d_step { round < ROUNDS -> round++ }
	:: d_step { MAY_PREVOTE(1) -> cast_prevote(1) }
	:: d_step { MAY_PREVOTE(2) -> cast_prevote(2) }
	:: LOCK(1, 1) :: LOCK(1, 2) :: LOCK(2, 1) :: LOCK(2, 2) :: LOCK(3, 1) :: LOCK(3, 2)
	:: d_step {
		MAY_PRECOMMIT ->
		precommit_round = lock_round;
		precommits[INDEX(lock_round, lock_value)]++;
		if
		:: IS_CERTIFIED(precommits, lock_round, lock_value) ->
			assert(decided == 0 || decided == lock_value);
			decided = lock_value
		:: else
		fi
	}
#ifdef WEAK_VOLATILE_LOCK
	:: d_step { lock_round > 0 -> lock_round = 0; lock_value = 0 }
#endif
	od
}

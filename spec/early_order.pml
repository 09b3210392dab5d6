/*
 * An arbiter of seven members (quorum 5, majority 4, one colluder) has just been recovered, and orders the recovery of the
 * range before it while its newcomers still copy. Its members run the agreement on their successor, but sign an order
 * statement in place of each precommit until a quorum is ready. A quorum of those from one round is the order.
 *
 * A value is one of two conflicting orders, or a successor without an order. The arbiter may be recovered again, by one plan that
 * carries any of them. Members are counted by the latest round in which they have signed. The colluder signs everything.
 *
 * Checked: no two conflicting orders are certified; each decided or recovered successor of the arbiter carries the certified
 * order; and no successor is decided before a quorum is ready, so the handoff counts no incomplete member.
 */
#define HONEST_COUNT 6
#define QUORUM 5
#define MAJORITY 4
#define ROUND_COUNT 3
#define NO_ORDER 1
#define FIRST_ORDER 2
#define SECOND_ORDER 3

/* locked_value[round] has a quorum of prevotes in that round, or is 0. holders[0] have signed nothing. */
byte locked_value[ROUND_COUNT + 1], holders[ROUND_COUNT + 1], order_count[ROUND_COUNT + 1], precommit_count[ROUND_COUNT + 1];
byte round, planned_value, promise_count, ready_count = 3, certified_value, successor_value;

#define IS_ACTIVE (ready_count + 1 >= QUORUM)
#ifdef WEAK_SMALL_CERTIFICATE
#define ORDER_THRESHOLD MAJORITY
#else
#define ORDER_THRESHOLD QUORUM
#endif
#ifdef WEAK_PRECOMMIT_BEFORE_ACTIVATION
#define MAY_PRECOMMIT true
#else
#define MAY_PRECOMMIT IS_ACTIVE
#endif

/* A member that signed in the round signed may hold the lock of that round or of any later one. */
#define IS_LOCK(signed, lock, value) ((lock) >= (signed) && locked_value[lock] == (value))
#define SUPPORTS(signed, value) ((signed) == 0 || IS_LOCK(signed, 1, value) || IS_LOCK(signed, 2, value) || IS_LOCK(signed, 3, value))
#define COUNT_SUPPORTERS(signed, value) (SUPPORTS(signed, value) -> holders[signed] : 0)
#define COUNT_PREVOTES(value) (1 + holders[0] + COUNT_SUPPORTERS(1, value) + COUNT_SUPPORTERS(2, value))
#ifdef WEAK_PROMISE_IGNORES_LOCK
#define MAY_PROMISE(signed) true
#else
#define MAY_PROMISE(signed) SUPPORTS(signed, planned_value)
#endif

inline record_value(variable, value) {
	assert(variable == 0 || variable == value);
	variable = value;
	assert(certified_value == 0 || successor_value == 0 || certified_value == successor_value)
}

#define LOCK(value) :: d_step { round < ROUND_COUNT && COUNT_PREVOTES(value) >= QUORUM -> round++; locked_value[round] = value }
#define SIGN(signed) \
	:: d_step { signed < round && holders[signed] > 0 && locked_value[round] != NO_ORDER -> \
		holders[signed]--; holders[round]++; order_count[round]++ } \
	:: d_step { signed < round && holders[signed] > 0 && MAY_PRECOMMIT -> holders[signed]--; holders[round]++; precommit_count[round]++ }
#ifdef WEAK_SIGN_AFTER_PROMISE
#define PROMISE(signed) :: d_step { planned_value != 0 && holders[signed] > promise_count && MAY_PROMISE(signed) -> promise_count++ }
#else
#define PROMISE(signed) :: d_step { planned_value != 0 && holders[signed] > 0 && MAY_PROMISE(signed) -> holders[signed]--; promise_count++ }
#endif
#ifdef WEAK_MIXED_ROUNDS
#define COUNT_ORDERS(signed) (order_count[signed] + (signed == 3 && locked_value[1] == locked_value[3] -> order_count[1] : 0))
#else
#define COUNT_ORDERS(signed) order_count[signed]
#endif
#define CERTIFY(signed) \
	:: d_step { COUNT_ORDERS(signed) + 1 >= ORDER_THRESHOLD -> record_value(certified_value, locked_value[signed]) } \
	:: d_step { precommit_count[signed] + 1 >= QUORUM -> assert(IS_ACTIVE); record_value(successor_value, locked_value[signed]) }

active proctype run_arbiter() {
	holders[0] = HONEST_COUNT;
end:	do
	LOCK(NO_ORDER) LOCK(FIRST_ORDER) LOCK(SECOND_ORDER)
	SIGN(0) SIGN(1) SIGN(2)
	PROMISE(0) PROMISE(1) PROMISE(2) PROMISE(3)
	CERTIFY(1) CERTIFY(2) CERTIFY(3)
	:: d_step { !IS_ACTIVE -> ready_count++ }
	:: atomic { planned_value == 0 -> select(planned_value : NO_ORDER .. SECOND_ORDER) }
	:: d_step { promise_count + 1 >= MAJORITY -> record_value(successor_value, planned_value) }
#ifdef WEAK_RESTORED_MEMBER_VOTES
	:: d_step { round > 0 && holders[round] > 0 -> holders[round]--; holders[0]++ }
#endif
#ifdef WITNESS_ORDER_DURING_COPIES
	:: assert(IS_ACTIVE || certified_value == 0 || promise_count + 1 < MAJORITY)
#endif
	od
}

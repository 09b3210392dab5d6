/*
 * The supervisor and an arbiter of seven (quorum 5, majority 4) can each order the recovery of one range. The arbiter has one
 * colluder, the most that a majority tolerates. There are three rival plans: the supervisor reserves 1 and may then
 * reserve 2, and the arbiter's members have a request for 3. Reservations arrive late and in any order, and anyone restarts.
 * The arbiter decides at most one plan (agreement.pml), which needs a quorum of prevotes.
 *
 * Checked: the supervisor and the arbiter never order different plans, and the supervisor never orders two.
 *
 * RESTORED lets the supervisor lose its store. It then orders nothing for this configuration.
 * recovered_arbiter.pml covers a recovery of the arbiter itself.
 */
#define HONEST 6
#define QUORUM 5
#ifdef WEAK_FEW_RESERVATIONS
#define MAJORITY 3
#else
#define MAJORITY 4
#endif

#ifdef WEAK_VOLATILE_RESERVATION
#define RESERVATION_COUNT 1 /* It keeps the search short. */
#else
#define RESERVATION_COUNT 2
#endif

/* held is a member's reservation, and votes and acknowledgements are sets of plans. */
byte held[HONEST], votes[HONEST], acknowledgements[HONEST];
byte reserved, ordered, decided;
bool has_forgotten;

#define BIT(plan) (1 << (plan))
#define HAS(set, member, plan) ((set[member] >> (plan)) & 1)
#define TALLY(set, plan) (1 + HAS(set, 0, plan) + HAS(set, 1, plan) + HAS(set, 2, plan) + HAS(set, 3, plan) + HAS(set, 4, plan) + HAS(set, 5, plan))

#ifdef WEAK_ACKNOWLEDGE_AFTER_VOTE
#define HAS_RIVAL(m) false
#else
#define HAS_RIVAL(m) ((votes[m] & ~BIT(held[m])) != 0)
#endif
#ifdef WEAK_EARLIER_RESERVATION_REPLACES
#define ACCEPTS(m, plan) (plan <= reserved)
#else
#define ACCEPTS(m, plan) (plan <= reserved && plan > held[m])
#endif
#ifdef WEAK_VOLATILE_RESERVATION
#define RESTART(m) held[m] = 0
#elif defined(WEAK_VOLATILE_VOTE)
#define RESTART(m) voted_before[m] = voted_before[m] | votes[m]; votes[m] = 0
#else
#define RESTART(m) skip
#endif
#ifdef WEAK_VOLATILE_VOTE
byte voted_before[HONEST];
#define PREVOTES(plan) TALLY(voted_before, plan)
#else
#define PREVOTES(plan) TALLY(votes, plan)
#endif
#ifdef WEAK_RESTORED_SUPERVISOR_ORDERS
#define MAY_SIGN (ordered == 0 || has_forgotten)
#else
#define MAY_SIGN (ordered == 0 && !has_forgotten)
#endif
#ifdef WEAK_ORDER_AFTER_REPLACEMENT
#define IS_LATEST(plan) true
#else
#define IS_LATEST(plan) (plan == reserved)
#endif

/* Members are interchangeable, so they are kept sorted, which makes states that differ only in their order equal. */
#define KEY(m) (held[m] * 256 + votes[m] * 16 + acknowledgements[m])
#define SWAP(set) swapped = set[i]; set[i] = set[i + 1]; set[i + 1] = swapped
byte i, swapped;
inline sort_members() {
	do
	:: i + 1 < HONEST && KEY(i) > KEY(i + 1) ->
		SWAP(held); SWAP(votes); SWAP(acknowledgements);
#ifdef WEAK_VOLATILE_VOTE
		SWAP(voted_before);
#endif
		i = 0
	:: i + 1 < HONEST && KEY(i) <= KEY(i + 1) -> i++
	:: else -> break
	od;
	i = 0; swapped = 0
}

#define STEPS(m) \
	:: d_step { ACCEPTS(m, 1) -> held[m] = 1; sort_members() } \
	:: d_step { ACCEPTS(m, 2) -> held[m] = 2; sort_members() } \
	:: d_step { held[m] != 0 && !HAS_RIVAL(m) -> acknowledgements[m] = acknowledgements[m] | BIT(held[m]); sort_members() } \
	:: d_step { votes[m] = votes[m] | BIT((held[m] != 0 -> held[m] : 3)); sort_members() } \
	:: d_step { RESTART(m); sort_members() }
#define ORDER(plan) \
	:: d_step { MAY_SIGN && IS_LATEST(plan) && TALLY(acknowledgements, plan) >= MAJORITY -> \
		assert((ordered == 0 || ordered == plan) && (decided == 0 || decided == plan)); ordered = plan }
#define DECIDE(plan) \
	:: d_step { decided == 0 && PREVOTES(plan) >= QUORUM -> decided = plan; assert(ordered == 0 || ordered == plan) }

active proctype orderers() {
end:	do
	STEPS(0) STEPS(1) STEPS(2) STEPS(3) STEPS(4) STEPS(5)
	ORDER(1) ORDER(2) DECIDE(1) DECIDE(2) DECIDE(3)
	:: d_step { reserved < RESERVATION_COUNT && MAY_SIGN -> reserved++ }
#ifdef RESTORED
	:: has_forgotten = true
#endif
	od
}

/*
 * The arbiter FIRST can sign an order. SECOND is a plan that replaces it, and THIRD one that replaces both, or that omits
 * FIRST as in recovery_chain.pml. Each has seven members (quorum 5, majority 4) with one colluder, who signs everything.
 *
 * The signers of a plan may know nothing of the order, so each plan carries it or not. Either a quorum of FIRST certifies
 * the order, or a quorum that is ready in a SECOND which carries it.
 *
 * Checked: a proven THIRD carries the certified order.
 */
#define HONEST_COUNT 6
#define QUORUM 5
#define MAJORITY 4

bool second_has_order, third_has_order, omits_first;
/* The honest members of FIRST, by whether they have signed the order: 0 or 1. */
byte open_count[2], second_holder_count[2];
/* The other counts are of honest members too. */
byte signer_count, second_promise_count, third_promise_count, ready_count, ready_promise_count, unready_promise_count;

#define IS_SECOND_PROVEN (second_promise_count + 1 >= MAJORITY)
#define IS_THIRD_PROVEN \
	((omits_first -> IS_SECOND_PROVEN : third_promise_count + 1 >= MAJORITY) && \
	ready_promise_count + unready_promise_count + 1 >= MAJORITY)
#define IS_CERTIFIED (signer_count + 1 >= QUORUM || second_has_order && ready_count + 1 >= QUORUM)

#ifdef WEAK_UNPROVEN_SOURCE
#define IS_SECOND_THE_SOURCE true
#else
#define IS_SECOND_THE_SOURCE IS_SECOND_PROVEN
#endif
#ifdef WEAK_READY_MEMBER_IGNORES_ORDER
#define MAY_READY_MEMBER_PROMISE (!omits_first || third_has_order == second_has_order)
#else
#define MAY_READY_MEMBER_PROMISE (third_has_order == second_has_order)
#endif
#ifdef WEAK_UNREADY_MEMBER_PROMISES
#define MAY_UNREADY_MEMBER_PROMISE true
#else
#define MAY_UNREADY_MEMBER_PROMISE !omits_first
#endif

#define MAY_PROMISE_TO_THIRD(has_signed) \
	(!omits_first && (!(has_signed) || third_has_order || IS_SECOND_THE_SOURCE && !second_has_order))
#define PROMISE(has_signed) \
	:: d_step { open_count[has_signed] > 0 && (!(has_signed) || second_has_order) -> \
		open_count[has_signed]--; second_holder_count[has_signed]++; second_promise_count++ } \
	:: d_step { open_count[has_signed] > 0 && MAY_PROMISE_TO_THIRD(has_signed) -> \
		open_count[has_signed]--; third_promise_count++ } \
	:: d_step { second_holder_count[has_signed] > 0 && MAY_PROMISE_TO_THIRD(has_signed) -> \
		second_holder_count[has_signed]--; third_promise_count++ }

active proctype run_arbiter() {
	atomic {
		open_count[0] = HONEST_COUNT;
		select(second_has_order : 0 .. 1); select(third_has_order : 0 .. 1); select(omits_first : 0 .. 1)
	}
end:	do
	:: d_step { open_count[0] > 0 -> open_count[0]--; open_count[1]++; signer_count++ }
	PROMISE(0) PROMISE(1)
	:: d_step { IS_SECOND_PROVEN && ready_count + unready_promise_count < HONEST_COUNT -> ready_count++ }
	:: d_step { ready_promise_count < ready_count && MAY_READY_MEMBER_PROMISE -> ready_promise_count++ }
	:: d_step { ready_count + unready_promise_count < HONEST_COUNT && MAY_UNREADY_MEMBER_PROMISE -> unready_promise_count++ }
	:: d_step { IS_THIRD_PROVEN && IS_CERTIFIED -> assert(third_has_order) }
#ifdef WITNESS_THIRD_OMITS_FIRST
	:: assert(!(IS_THIRD_PROVEN && IS_CERTIFIED && omits_first))
#endif
	od
}

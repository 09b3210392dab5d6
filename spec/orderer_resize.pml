/*
 * Who orders the recoveries of two sibling ranges during their split, or with MERGE during their merge.
 *
 * A plan that ends with the upper half needs each outside orderer, 1 or 2, that a predecessor with its last key names.
 * A plan for the lower half alone is ordered by the upper half, which is its arbiter. So the lower half has two
 * orderers, and only the state of the upper half connects them.
 *
 * The model takes two results of recovery.pml as given, and so counts no members. Promises to conflicting plans never exclude
 * each other, because two majorities may share only colluders. A quorum that is frozen for a successor and a majority
 * that promises to a plan without that successor do exclude each other.
 *
 * Checked: of any two configurations that can save writes of one key, one has taken over from the other.
 */
#define LOWER 0
#define UPPER 1
/* The ordinary successor of UPPER. It may name another orderer, and may order LOWER_PLAN. */
#define NEXT_UPPER 2
/* The parent of the split, or the result of the merge. */
#define WHOLE 3
#define LOWER_PLAN 4
#define OTHER_LOWER_PLAN 5
#define UPPER_PLAN 6
#define HANDOFF_PLAN 7
#define NEXT_UPPER_PLAN 8
#define WHOLE_PLAN 9
/* These three replace both halves. */
#define BOTH_PLAN 10
#define SECOND_BOTH_PLAN 11
#define THIRD_BOTH_PLAN 12
#define CONFIG_COUNT 13
#define NONE 0

#define BIT(config) (1 << (config))
#define CONTAINS(set, config) (((set) >> (config)) & 1)
#define PLANS (BIT(CONFIG_COUNT) - BIT(LOWER_PLAN))
#define ONLY_LOWER (BIT(LOWER) | BIT(LOWER_PLAN) | BIT(OTHER_LOWER_PLAN))
#define ONLY_UPPER (BIT(UPPER) | BIT(NEXT_UPPER) | BIT(UPPER_PLAN) | BIT(HANDOFF_PLAN) | BIT(NEXT_UPPER_PLAN))
#define DISJOINT(config) (CONTAINS(ONLY_LOWER, config) -> ONLY_UPPER : (CONTAINS(ONLY_UPPER, config) -> ONLY_LOWER : 0))

hidden short predecessors[CONFIG_COUNT], ancestors[CONFIG_COUNT];
hidden byte requester[CONFIG_COUNT], other;

/* naming[orderer] holds the configurations that name orderer. */
short naming[3], accepted[3];
byte latest_plan[3];
/* decided holds the decided or ordered configurations, and handed those whose predecessors have a frozen quorum. */
short decided, handed, serving;
/* inner_order[config] is the order for the lower half in an upper configuration. */
byte inner_order[CONFIG_COUNT];
/* arbitrating holds the recoveries of the upper half that have given such an order. */
short arbitrating;
bool has_yielded;

#ifdef WEAK_FIRST_KEY_NAMES
#define NAMING_PREDECESSORS(plan) (predecessors[plan] & (CONTAINS(ONLY_UPPER, plan) -> ONLY_UPPER : ~ONLY_UPPER))
#else
#define NAMING_PREDECESSORS(plan) (predecessors[plan] & ~ONLY_LOWER)
#endif
#define IS_NAMED(orderer, plan) ((NAMING_PREDECESSORS(plan) & naming[orderer]) != 0)
#define IS_SATISFIED(orderer, plan) (!IS_NAMED(orderer, plan) || CONTAINS(accepted[orderer], plan))
#define CAN_FOLLOW(plan, latest) ((latest) == NONE || CONTAINS(predecessors[plan], latest) || \
	(predecessors[latest] & ~DISJOINT(requester[plan]) & ~ancestors[requester[plan]]) == 0 && \
	!CONTAINS(DISJOINT(requester[plan]), latest))

/* A plan for both halves must be able to follow the order that its upper predecessor has given for the lower half. */
#ifdef WEAK_IGNORE_INNER_ORDER
#define FOLLOWS_INNER_ORDER(plan) true
#else
#define FOLLOWS_INNER_ORDER(plan) \
	(CONTAINS(ONLY_UPPER, plan) || !CONTAINS(predecessors[plan], NEXT_UPPER) || inner_order[NEXT_UPPER] == NONE)
#endif
#ifdef MERGE
#define KNOWS_SIBLING(plan) (CONTAINS(ONLY_LOWER | ONLY_UPPER, plan) || has_yielded)
#else
#define KNOWS_SIBLING(plan) true
#endif
#define IS_REQUESTED(plan) (CONTAINS(serving, requester[plan]) && (predecessors[plan] & ~decided) == 0 && KNOWS_SIBLING(plan))

/* LEAVES_OUT is true if plan replaces a predecessor of the ordinary configuration successor, but not successor. */
#define LEAVES_OUT(plan, successor) ((predecessors[plan] & predecessors[successor]) != 0 && !CONTAINS(predecessors[plan], successor))
#define IS_BLOCKED_BY(plan, successor) (CONTAINS(handed, successor) && LEAVES_OUT(plan, successor))
#ifdef WEAK_RECOVERY_FORGETS_ITS_ORDER
#define FORGETS_ORDER(plan) false
#else
#define FORGETS_ORDER(plan) ((predecessors[plan] & arbitrating) != 0)
#endif
#define IS_BLOCKED(plan) (IS_BLOCKED_BY(plan, UPPER) || IS_BLOCKED_BY(plan, NEXT_UPPER) || IS_BLOCKED_BY(plan, WHOLE) || FORGETS_ORDER(plan))

inline start_serving(config) {
	for (other : 0 .. CONFIG_COUNT - 1) {
		assert(!CONTAINS(serving & ~DISJOINT(config), other) || CONTAINS(ancestors[config], other) || CONTAINS(ancestors[other], config))
	}
#ifdef WITNESS_BOTH_HALVES
	assert(config != SECOND_BOTH_PLAN);
#endif
	serving = serving | BIT(config)
}

/* hand_over adds successor to handed, unless a proven plan has left it out. */
inline hand_over(successor) {
	handed = handed | BIT(successor);
	for (other : LOWER_PLAN .. CONFIG_COUNT - 1) {
		handed = (CONTAINS(serving, other) && LEAVES_OUT(other, successor) -> handed & ~BIT(successor) : handed)
	}
	skip
}

/* inherit_from gives config the orderer and the inner order of source. */
inline inherit_from(config, source) {
	naming[1] = naming[1] | (CONTAINS(naming[1], source) << config);
	naming[2] = naming[2] | (CONTAINS(naming[2], source) << config);
	inner_order[config] = inner_order[source];
	decided = decided | BIT(config)
}

#define ACCEPT(orderer, plan) \
	:: d_step { IS_REQUESTED(plan) && IS_NAMED(orderer, plan) && !CONTAINS(accepted[orderer], plan) && \
		CAN_FOLLOW(plan, latest_plan[orderer]) && FOLLOWS_INNER_ORDER(plan) -> \
		latest_plan[orderer] = plan; accepted[orderer] = accepted[orderer] | BIT(plan) }
#define PROVE(plan) :: d_step { CONTAINS(decided & ~serving, plan) && !IS_BLOCKED(plan) -> start_serving(plan) }
/* source is the newest predecessor with the last key that is no recovery. */
#define OUTER_PLAN(plan, source) ACCEPT(1, plan) ACCEPT(2, plan) PROVE(plan) \
	:: d_step { CONTAINS((accepted[1] | accepted[2]) & ~decided, plan) && IS_SATISFIED(1, plan) && IS_SATISFIED(2, plan) -> \
		inherit_from(plan, source) }
#define IS_REPLACED(config) (CONTAINS(serving, THIRD_BOTH_PLAN) && CONTAINS(predecessors[THIRD_BOTH_PLAN], config))
/* A recovery of the upper half orders as soon as it is proven; see early_order.pml. */
#define ARBITRATE(config, plan) \
	:: d_step { CONTAINS(serving & ~arbitrating, config) && IS_REQUESTED(plan) && inner_order[config] == NONE && \
		!IS_REPLACED(config) -> \
		arbitrating = arbitrating | BIT(config); decided = decided | BIT(plan) }
#define DEFINE(config, direct, indirect, requesting) \
	predecessors[config] = direct; ancestors[config] = (direct) | (indirect); requester[config] = requesting

#ifdef MERGE
#define ROOT 0
#else
#define ROOT BIT(WHOLE)
#endif
#define HALVES (BIT(LOWER) | BIT(UPPER))
#ifdef WEAK_ORDER_BEFORE_FREEZE
#define GIVES_ORDER(config) CONTAINS(decided, config)
#else
#define GIVES_ORDER(config) CONTAINS(handed, config)
#endif

active proctype run_ranges() {
	d_step {
		DEFINE(LOWER, ROOT, 0, NONE); DEFINE(UPPER, ROOT, 0, NONE); DEFINE(NEXT_UPPER, BIT(UPPER), ROOT, NONE);
		DEFINE(LOWER_PLAN, BIT(LOWER), ROOT, LOWER); DEFINE(OTHER_LOWER_PLAN, BIT(LOWER), ROOT, LOWER);
		DEFINE(UPPER_PLAN, BIT(UPPER), ROOT, UPPER); DEFINE(HANDOFF_PLAN, BIT(UPPER) | BIT(NEXT_UPPER), ROOT, UPPER);
		DEFINE(NEXT_UPPER_PLAN, BIT(NEXT_UPPER), BIT(UPPER) | ROOT, NEXT_UPPER);
#ifdef MERGE
		DEFINE(WHOLE, BIT(LOWER) | BIT(NEXT_UPPER), BIT(UPPER), NONE);
		DEFINE(WHOLE_PLAN, BIT(WHOLE), ancestors[WHOLE], WHOLE);
		DEFINE(BOTH_PLAN, predecessors[WHOLE], BIT(UPPER), LOWER);
		DEFINE(SECOND_BOTH_PLAN, predecessors[WHOLE] | BIT(WHOLE), BIT(UPPER), LOWER);
		DEFINE(THIRD_BOTH_PLAN, predecessors[WHOLE] | BIT(NEXT_UPPER_PLAN), BIT(UPPER), LOWER);
		naming[1] = BIT(UPPER); naming[2] = BIT(LOWER); serving = HALVES;
#else
		DEFINE(WHOLE_PLAN, ROOT, 0, WHOLE);
		DEFINE(BOTH_PLAN, ROOT | HALVES, 0, WHOLE);
		DEFINE(SECOND_BOTH_PLAN, HALVES | BIT(BOTH_PLAN), ROOT, LOWER);
		DEFINE(THIRD_BOTH_PLAN, HALVES | BIT(BOTH_PLAN) | BIT(NEXT_UPPER), ROOT, UPPER);
		naming[1] = ROOT | HALVES; serving = ROOT;
#endif
		decided = serving | HALVES
	}
end:	do
#ifdef MERGE
	/* The upper half does not yield while its order for the lower half is open. */
	:: d_step { CONTAINS(serving, NEXT_UPPER) && inner_order[NEXT_UPPER] == NONE -> has_yielded = true }
	:: d_step { has_yielded && !CONTAINS(decided, WHOLE) -> inherit_from(WHOLE, NEXT_UPPER) }
	:: d_step { CONTAINS(decided, WHOLE) -> hand_over(WHOLE) }
	:: d_step { CONTAINS(handed & ~serving, WHOLE) -> start_serving(WHOLE) }
	OUTER_PLAN(BOTH_PLAN, NEXT_UPPER) OUTER_PLAN(SECOND_BOTH_PLAN, WHOLE)
#else
	:: d_step { hand_over(UPPER) }
	:: d_step { CONTAINS(handed & ~serving, UPPER) -> start_serving(UPPER) }
	:: d_step { CONTAINS(handed, UPPER) && !CONTAINS(serving, LOWER) -> start_serving(LOWER) }
	OUTER_PLAN(BOTH_PLAN, UPPER) OUTER_PLAN(SECOND_BOTH_PLAN, UPPER)
#endif
	OUTER_PLAN(THIRD_BOTH_PLAN, NEXT_UPPER) OUTER_PLAN(WHOLE_PLAN, WHOLE)
	OUTER_PLAN(UPPER_PLAN, UPPER) OUTER_PLAN(HANDOFF_PLAN, NEXT_UPPER) OUTER_PLAN(NEXT_UPPER_PLAN, NEXT_UPPER)
	:: atomic { CONTAINS(serving, UPPER) && !CONTAINS(decided, NEXT_UPPER) ->
		decided = decided | BIT(NEXT_UPPER);
		if
		:: naming[1] = naming[1] | BIT(NEXT_UPPER)
		:: naming[2] = naming[2] | BIT(NEXT_UPPER)
		:: IS_REQUESTED(LOWER_PLAN) -> naming[1] = naming[1] | BIT(NEXT_UPPER); inner_order[NEXT_UPPER] = LOWER_PLAN
		fi }
	:: d_step { CONTAINS(decided, NEXT_UPPER) -> hand_over(NEXT_UPPER) }
	:: d_step { CONTAINS(handed & ~serving, NEXT_UPPER) -> start_serving(NEXT_UPPER) }
	:: d_step { GIVES_ORDER(NEXT_UPPER) && inner_order[NEXT_UPPER] == LOWER_PLAN -> decided = decided | BIT(LOWER_PLAN) }
	ARBITRATE(UPPER_PLAN, OTHER_LOWER_PLAN) ARBITRATE(HANDOFF_PLAN, OTHER_LOWER_PLAN) ARBITRATE(NEXT_UPPER_PLAN, OTHER_LOWER_PLAN)
	PROVE(LOWER_PLAN) PROVE(OTHER_LOWER_PLAN)
	od
}

/*
 * One range of seven members (quorum 5, majority 4), and two orderers that share no state. Each configuration names one.
 *
 *   X is active and names orderer 1.   Y is its ordinary successor, and names orderer 1 or 2.
 *   A and B are conflicting recoveries of X. C replaces X and Y.   D replaces Y.
 *   F replaces X and A.                G replaces A.         H replaces Y and C.
 *
 * A plan is ordered once every orderer that one of its predecessors names has accepted it. So C and H may need both:
 * the supervisor accepts by its permit, and then the arbiter, or a second supervisor, by its order. An orderer stores only the latest plan that it
 * has accepted. Either can lose its state, and with it its name: a supervisor with its store, an arbiter in a reset.
 * Messages arrive in any order or never. Colluders sign everything. All configurations have the same members.
 *
 * Checked: of any two configurations that can save writes, one has taken over from the other.
 *
 * OPERATOR_PERMIT lowers the threshold to 3 promises, which tolerates no colluder. The WITNESS macros assert that a
 * configuration never serves, so their counterexamples show that it can.
 */
#ifdef OPERATOR_PERMIT
#define COLLUDER_COUNT 0
#else
#define COLLUDER_COUNT 1
#endif
#if defined(OPERATOR_PERMIT) || defined(WEAK_FEW_PROMISES)
#define PROMISE_THRESHOLD 3
#else
#define PROMISE_THRESHOLD 4
#endif
#define HONEST_COUNT (7 - COLLUDER_COUNT)
#define QUORUM 5

#define X 0
#define Y 1
#define A 2
#define C 3
#define B 4
#define D 5
#define F 6
#define G 7
#define H 8
#define CONFIG_COUNT 9
/* Only X, Y, A and C are predecessors. */
#define PREDECESSOR_COUNT 4
#define BIT(config) (1 << (config))
#define CONTAINS(set, config) (((set) >> (config)) & 1)

hidden short predecessors[CONFIG_COUNT], ancestors[CONFIG_COUNT], descendants[CONFIG_COUNT];
/* requester[plan] is the configuration whose members sign the request for plan. */
hidden byte requester[CONFIG_COUNT];

byte named_orderer[PREDECESSOR_COUNT];
/* These are indexed by orderer. X in latest_plan means none. */
byte latest_plan[3];
short accepted[3];
bool has_lost_state[3];
short serving = BIT(X);

/*
 * Members are interchangeable, so the model counts them. holders[INDEX(config, plan)] is the number of honest members
 * whose latest promise in config is to plan; X means none. signers also counts replaced promises. Members that have
 * retired in X are in retired_holders.
 */
byte holders[PREDECESSOR_COUNT * CONFIG_COUNT], signers[PREDECESSOR_COUNT * CONFIG_COUNT];
byte retired_holders, retired_count;
#define INDEX(config, plan) ((config) * CONFIG_COUNT + (plan))

#define IS_NAMED_BY(orderer, plan, config) (CONTAINS(predecessors[plan], config) && named_orderer[config] == (orderer))
#if defined(WEAK_ONLY_REQUESTER_NAMES)
#define IS_NAMED(orderer, plan) (named_orderer[requester[plan]] == (orderer))
#elif defined(WEAK_ONLY_NEWEST_NAMES)
#define IS_NAMED(orderer, plan) (named_orderer[(CONTAINS(predecessors[plan], Y) -> Y : X)] == (orderer))
#else
#define IS_NAMED(orderer, plan) (IS_NAMED_BY(orderer, plan, X) || IS_NAMED_BY(orderer, plan, Y) || \
	IS_NAMED_BY(orderer, plan, A) || IS_NAMED_BY(orderer, plan, C))
#endif
#define HAS_ACCEPTED(orderer, plan) CONTAINS(accepted[orderer], plan)
#ifdef WEAK_ANY_ORDERER
#define MAY_ACCEPT(orderer, plan) true
#define IS_ORDERED(plan) (HAS_ACCEPTED(1, plan) || HAS_ACCEPTED(2, plan))
#else
#define MAY_ACCEPT(orderer, plan) IS_NAMED(orderer, plan)
#define IS_ORDERED(plan) ((!IS_NAMED(1, plan) || HAS_ACCEPTED(1, plan)) && (!IS_NAMED(2, plan) || HAS_ACCEPTED(2, plan)))
#endif

/* RecoveryRequest.CanFollow: plan replaces latest, or its requester is newer than all that latest replaces. */
#define CAN_FOLLOW(plan, latest) ((latest) == X || CONTAINS(predecessors[plan], latest) || \
	(predecessors[latest] & ~ancestors[requester[plan]]) == 0)
/* An honest member signs a request only in a serving configuration, and names only orders that exist. */
#ifdef WEAK_REQUEST_BEFORE_ACTIVATION
#define MAY_REQUEST(config) (CONTAINS(serving, config) || (config) == Y)
#else
#define MAY_REQUEST(config) CONTAINS(serving, config)
#endif
#define IS_REQUESTED(plan) (MAY_REQUEST(requester[plan]) && \
	(!CONTAINS(predecessors[plan], A) || IS_ORDERED(A)) && (!CONTAINS(predecessors[plan], C) || IS_ORDERED(C)))
#define HAS_PROMISES_OF(plan, config) \
	(!CONTAINS(predecessors[plan], config) || signers[INDEX(config, plan)] + COLLUDER_COUNT >= PROMISE_THRESHOLD)

inline start_serving(config) {
	assert((serving & ~ancestors[config] & ~descendants[config]) == 0);
	serving = serving | BIT(config);
#ifdef WITNESS_RECOVERY_AFTER_CHANGE
	assert(!(config == D && named_orderer[Y] == 2 && has_lost_state[1]));
#endif
#ifdef WITNESS_RECOVERY_DURING_CHANGE
	assert(!(config == C && named_orderer[Y] == 2))
#endif
}

#ifdef WEAK_PERMIT_IS_NOT_STORED
#define STORE_PLAN(orderer, plan) latest_plan[orderer] = ((orderer) == 2 && IS_NAMED(1, plan) -> latest_plan[2] : plan)
#else
#define STORE_PLAN(orderer, plan) latest_plan[orderer] = plan
#endif
#define ACCEPT(orderer, plan) \
	:: d_step { !has_lost_state[orderer] && !HAS_ACCEPTED(orderer, plan) && IS_REQUESTED(plan) && \
		MAY_ACCEPT(orderer, plan) && CAN_FOLLOW(plan, latest_plan[orderer]) -> \
		STORE_PLAN(orderer, plan); accepted[orderer] = accepted[orderer] | BIT(plan) }
/* A member replaces a promise only by one to a plan that takes over from it. */
#define PROMISE(config, previous, plan) \
	:: d_step { IS_ORDERED(plan) && holders[INDEX(config, previous)] > 0 -> \
		holders[INDEX(config, previous)]--; holders[INDEX(config, plan)]++; signers[INDEX(config, plan)]++ }
#define PLAN(plan) ACCEPT(1, plan) ACCEPT(2, plan) \
	:: d_step { IS_ORDERED(plan) && !CONTAINS(serving, plan) && HAS_PROMISES_OF(plan, X) && HAS_PROMISES_OF(plan, Y) && \
		HAS_PROMISES_OF(plan, A) && HAS_PROMISES_OF(plan, C) -> start_serving(plan) }
#ifdef WEAK_NAME_SURVIVES_STATE
#define LOSE_STATE(orderer) :: d_step { latest_plan[orderer] = X }
#else
#define LOSE_STATE(orderer) :: d_step { latest_plan[orderer] = X; has_lost_state[orderer] = true }
#endif
#define DEFINE(config, direct, indirect, requesting) \
	predecessors[config] = direct; ancestors[config] = (direct) | (indirect); requester[config] = requesting

active proctype run_range() {
	atomic {
		if
		:: named_orderer[Y] = 1
		:: named_orderer[Y] = 2
		fi;
		d_step {
			DEFINE(Y, BIT(X), 0, X); DEFINE(A, BIT(X), 0, X); DEFINE(B, BIT(X), 0, X); DEFINE(C, BIT(X) | BIT(Y), 0, X);
			DEFINE(D, BIT(Y), BIT(X), Y); DEFINE(F, BIT(X) | BIT(A), 0, X); DEFINE(G, BIT(A), BIT(X), A);
			DEFINE(H, BIT(Y) | BIT(C), BIT(X), Y);
			descendants[Y] = BIT(C) | BIT(D) | BIT(H); descendants[A] = BIT(F) | BIT(G); descendants[C] = BIT(H);
			named_orderer[X] = 1; named_orderer[A] = 1; named_orderer[C] = named_orderer[Y];
			holders[INDEX(X, X)] = HONEST_COUNT; holders[INDEX(Y, X)] = HONEST_COUNT;
			holders[INDEX(A, X)] = HONEST_COUNT; holders[INDEX(C, X)] = HONEST_COUNT
		}
	}
end:	do
	PLAN(A) PLAN(B) PLAN(C) PLAN(D) PLAN(F) PLAN(G) PLAN(H)
	PROMISE(X, X, A) PROMISE(X, X, B) PROMISE(X, X, C) PROMISE(X, X, F) PROMISE(X, A, F)
	PROMISE(Y, X, C) PROMISE(Y, X, D) PROMISE(Y, X, H) PROMISE(Y, C, H)
	PROMISE(A, X, F) PROMISE(A, X, G) PROMISE(C, X, H)
	LOSE_STATE(1) LOSE_STATE(2)
	/* A member retires only before a promise. Afterwards it knows Y, and promises only to a plan that replaces Y. */
	:: d_step { holders[INDEX(X, X)] > 0 -> holders[INDEX(X, X)]--; retired_holders++; retired_count++ }
	:: d_step { IS_ORDERED(C) && retired_holders > 0 -> retired_holders--; signers[INDEX(X, C)]++ }
	:: d_step { !CONTAINS(serving, Y) && retired_count + COLLUDER_COUNT >= QUORUM -> start_serving(Y) }
	od
}

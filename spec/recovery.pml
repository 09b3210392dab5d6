/*
 * Recovery of a group of seven (quorum 5, majority 4) with one colluder, the most that four
 * survivors tolerate. The six honest members hold a slot in e and in e+1, which e may decide at
 * any time. The arbiter orders up to two successors, S1 and then S2, each with or without e+1
 * among its predecessors. Orders can be false alarms: nobody has to be dead.
 *
 * Members are interchangeable, so the model counts them by state. The successors' own members
 * are abstracted: a successor that has its promises is proven, and a promise quorum of S1 stops S1.
 *
 * Checked: a proven successor has merged every saved write, and while it serves, no other
 * configuration of the range can gather a quorum for a read or a write.
 */
#define HONEST 6
#define QUORUM 5
#ifdef WEAK_MINORITY
#define MAJORITY 3
#else
#define MAJORITY 4
#endif

/* The bits of a member's state. */
#define HAS_WRITE 1
#define FROZEN 2
#define READY 4 /* in e+1 */
#define RETIRED 8
#define PROMISED_1 16
#define PROMISED_2 32
#define PROMISED (PROMISED_1 | PROMISED_2)

byte members[HONEST];
byte order_count;
bool covers_next[2]; /* whether each order has e+1 among its predecessors */
bool first_is_stopped;
bool saved;

#define IS(i, set, clear) ((members[i] & ((set) | (clear))) == (set))
#define TALLY(set, clear) \
	(1 + IS(0, set, clear) + IS(1, set, clear) + IS(2, set, clear) + IS(3, set, clear) + IS(4, set, clear) + IS(5, set, clear))

#ifdef WEAK_PROMISE_AFTER_FREEZE
#define MAY_PROMISE(i, order) (order_count > order)
#else
#define MAY_PROMISE(i, order) (order_count > order && (covers_next[order] || IS(i, 0, FROZEN)))
#endif

#ifdef WEAK_SOURCE_AFTER_PROMISE
#define SEALED 0
#else
#define SEALED PROMISED
#endif

#ifdef WEAK_INDEPENDENT_ORDERS
#define SECOND_IS_PROVEN (TALLY(PROMISED_2, 0) >= MAJORITY)
#else
#define SECOND_IS_PROVEN (TALLY(PROMISED_2, 0) >= MAJORITY && first_is_stopped)
#endif
#define FIRST_IS_PROVEN (TALLY(PROMISED_1, 0) >= MAJORITY)

/* A member's promise seals its slot in e+1 only if the order covers e+1. */
#ifdef WEAK_NEXT_EPOCH_KEEPS_READING
#define NEXT_SEALED 0
#else
#define NEXT_SEALED ((covers_next[0] -> PROMISED_1 : 0) | (covers_next[1] -> PROMISED_2 : 0))
#endif

byte i, swapped;

/* Sorts the members, which makes states that differ only in member order equal. */
inline set_bit(member, flag) {
	members[member] = members[member] | flag;
	i = member;
	do
	:: i + 1 < HONEST && members[i] > members[i + 1] ->
		swapped = members[i]; members[i] = members[i + 1]; members[i + 1] = swapped; i++
	:: else -> break
	od;
	i = 0; swapped = 0
}

/* FROZEN is set only before a promise, so it marks the members that were ever a source for e+1. */
#define STEPS(m) \
	:: d_step { IS(m, 0, HAS_WRITE | FROZEN | PROMISED) -> set_bit(m, HAS_WRITE); saved = TALLY(HAS_WRITE, 0) >= QUORUM } \
	:: d_step { IS(m, 0, FROZEN | SEALED) -> set_bit(m, FROZEN) } \
	:: d_step { IS(m, 0, READY) && TALLY(FROZEN, 0) >= QUORUM -> set_bit(m, READY) } \
	:: d_step { IS(m, FROZEN, RETIRED | SEALED) && TALLY(READY, 0) >= QUORUM -> set_bit(m, RETIRED) } \
	:: d_step { IS(m, 0, PROMISED) && MAY_PROMISE(m, 0) -> set_bit(m, PROMISED_1) } \
	:: d_step { IS(m, 0, PROMISED_2) && MAY_PROMISE(m, 1) -> set_bit(m, PROMISED_2) }

active proctype group() {
end:	do
	STEPS(0) STEPS(1) STEPS(2) STEPS(3) STEPS(4) STEPS(5)
	:: d_step { order_count < 2 -> covers_next[order_count] = false; order_count++ }
	:: d_step { order_count < 2 -> covers_next[order_count] = true; order_count++ }
	:: d_step { order_count == 2 && !first_is_stopped -> first_is_stopped = true }
	:: d_step {
		FIRST_IS_PROVEN || SECOND_IS_PROVEN ->
		/* Every promise quorum contains an honest holder of the saved write. */
		assert(!saved || TALLY(PROMISED_1, HAS_WRITE) < MAJORITY && TALLY(PROMISED_2, HAS_WRITE) < MAJORITY);
		assert(TALLY(0, PROMISED | RETIRED) < QUORUM);
		assert(TALLY(READY, NEXT_SEALED) < QUORUM);
		assert(!(FIRST_IS_PROVEN && !first_is_stopped && SECOND_IS_PROVEN))
	}
	od
}

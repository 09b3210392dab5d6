/*
 * The arbiter of a range is itself recovered, up to twice, while the supervisor orders the recovery of that range. A generation
 * that holds the reservation orders no rival (reservation.pml). A recovery inherits a decided order, but may lose the reservation,
 * and the members that it leaves behind a partition go on acknowledging reservations. The supervisor learns of it at any time.
 * A generation here is a recovery. The restore of a whole network keeps the members and their reservations, so it is an ordinary
 * epoch of reservation.pml.
 *
 * Checked: the supervisor and the arbiter never order rivals, if a generation orders nothing unreserved before its
 * countersignature, and the supervisor withholds that until the generation holds the reservation of its order.
 * A supervisor that has lost its store assumes that it had such an order, and reserves a barrier that excludes the same rivals.
 */
#define LAST_GENERATION 2
#define NONE 255
#define FORGOTTEN 254

/* current is the arbiter's generation, and known the latest one that the supervisor has learned. */
byte current, known, countersigned;
/* asked is the generation whose acknowledgements the supervisor awaits, and reserved the one that its store records. */
byte asked = NONE, reserved = NONE;
/* rival_since is the generation that has decided a rival. */
byte rival_since = NONE;
bool holds[LAST_GENERATION + 1], is_ordered;

#ifdef WEAK_RECOVERED_ARBITER_ORDERS
#define MAY_ORDER_UNRESERVED true
#else
#define MAY_ORDER_UNRESERVED (countersigned == current)
#endif
#ifdef WEAK_COUNTERSIGN_AT_ONCE
#define MAY_COUNTERSIGN true
#else
#define MAY_COUNTERSIGN (reserved == NONE || reserved == known)
#endif
#ifdef WEAK_EARLIER_GENERATION_RESERVES
#define IS_CURRENT_REPLY true
#else
#define IS_CURRENT_REPLY (asked == known)
#endif

active proctype orderers() {
end:	do
	:: d_step { current < LAST_GENERATION -> current++ }
	:: d_step { known < current -> known++ }
	:: d_step { MAY_COUNTERSIGN -> countersigned = known }
	:: asked = known
	:: d_step { asked != NONE && asked < rival_since -> holds[asked] = true }
	:: d_step { asked != NONE && holds[asked] && IS_CURRENT_REPLY -> is_ordered = true; reserved = known; asked = NONE; assert(rival_since == NONE) }
	:: d_step { rival_since == NONE && !holds[current] && MAY_ORDER_UNRESERVED -> rival_since = current; assert(!is_ordered) }
	:: asked = NONE /* The supervisor restarts. */
#ifdef WEAK_LOST_STORE
	:: d_step { asked = NONE; reserved = NONE }
#else
	:: d_step { asked = NONE; reserved = FORGOTTEN }
#endif
	od
}

/*
 * What one run of the loader may lose, in a ring of two halves. The operator names any of them, and passes any flags. Each
 * group may be lost, or return at any time. The supervisor may not know their border, a stale route or a begun merge may
 * bind them to each other, and an archive may claim the highest era for both.
 *
 * Checked: a half gets a new era, or commits a rollback, only if the operator has named it and passed the flag, and its own
 * group was silent when the loader last asked, with no upload since.
 */
#define NONE 0
#define SEALED 1
#define SILENT 2
#define LOADED 3
#define DONE 4
#define MAX(a, b) ((a) > (b) -> (a) : (b))

bool is_named[2], is_running[2], may_discard, may_roll_back, is_border_known, is_bound;
/* is_overlooked is set for a group that ran when it was asked, or during an upload since. */
bool is_overlooked[2];
byte era[2], state[2], archive_era;

#define SIGN_ERA(h, value) assert(value == era[h] || is_named[h] && may_discard && state[h] == SILENT && !is_overlooked[h]); \
	era[h] = value; state[h] = SEALED

#ifdef WEAK_ERA_FROM_ARCHIVE
#define FIRST_ERA(h) MAX(era[h], archive_era)
#else
#define FIRST_ERA(h) era[h]
#endif
#ifdef WEAK_WIDENING_SPREADS_ERA
#define WIDENED_ERA(h) MAX(era[0], era[1])
#else
#define WIDENED_ERA(h) era[h]
#endif
/* A running group shows the border, and the loader then judges each half by itself. */
#ifdef WEAK_HALVES_SHARE_OUTCOME
#define IS_SILENT(h) (!is_running[h] || !is_border_known && !is_running[1 - h])
#else
#define IS_SILENT(h) (!is_running[h])
#endif
#ifdef WEAK_NO_CHECK_BEFORE_ERA
#define STATE_AFTER_UPLOAD(h) state[h]
#else
#define STATE_AFTER_UPLOAD(h) (state[h] == SILENT -> SEALED : state[h])
#endif
#ifdef WEAK_NO_CHECK_BEFORE_COMMIT
#define IS_STILL_SILENT(h) true
#else
#define IS_STILL_SILENT(h) IS_SILENT(h)
#endif

#define UPLOAD(h, next) state[h] = next; state[1 - h] = STATE_AFTER_UPLOAD(1 - h); \
	is_overlooked[0] = is_running[0]; is_overlooked[1] = is_running[1]
#define HALF(h) \
	:: d_step { !is_running[h] -> is_running[h] = true } \
	:: d_step { state[h] == NONE && is_named[h] -> SIGN_ERA(h, FIRST_ERA(h)) } \
	:: d_step { state[h] == NONE && state[1 - h] != NONE && is_bound -> SIGN_ERA(h, WIDENED_ERA(h)) } \
	:: d_step { state[h] == SEALED && IS_SILENT(h) && is_named[h] -> state[h] = SILENT; is_overlooked[h] = is_running[h] } \
	:: d_step { state[h] == SEALED && !IS_SILENT(h) -> UPLOAD(h, DONE) } \
	:: d_step { state[h] == SILENT && may_discard && era[h] < 2 -> SIGN_ERA(h, 2); state[h] = DONE } \
	:: d_step { state[h] == SILENT && may_roll_back -> UPLOAD(h, LOADED) } \
	:: d_step { state[h] == LOADED && !IS_SILENT(h) -> state[h] = SEALED } \
	:: d_step { state[h] == LOADED && IS_STILL_SILENT(h) -> assert(is_named[h] && may_roll_back && !is_overlooked[h]); state[h] = DONE }
#define CHOOSE(flag) if :: flag = true :: true fi

active proctype loader() {
	atomic {
		CHOOSE(is_named[0]); CHOOSE(is_named[1]); CHOOSE(may_discard); CHOOSE(may_roll_back);
		CHOOSE(is_border_known); CHOOSE(is_bound); CHOOSE(era[0]);
		archive_era = era[0]
	}
end:	do
	HALF(0) HALF(1)
#ifdef WITNESS_DISCARD_BESIDE_NEIGHBOUR
	:: d_step { assert(era[0] != 2 || state[1] != DONE || is_named[1]) }
#endif
	od
}

/*
 * Accepted directories of one configuration, which can start, stop and lose the supervisor at any time, beside a range that
 * is reopened meanwhile. A newer group may be part of the backup, or be known to the supervisor only from the abandoned history.
 * The clocks are correct, and a generation is the clock's value.
 *
 * Checked: the restored group outranks no newer group of the supervisor's own history, and an abandoned one does not stop it.
 */
#define MAX_CLOCK 6

byte clock = 2;
/* The generation in the supervisor's table, and the highest one that it has reopened or seen to accept writes. */
byte table, watermark;
/* The clock at the members' latest permitted query, and the generation that they have reserved. */
byte permit, reserved;
/* The generation of the reopening in progress, or 0. */
byte draft;

#ifdef WEAK_WHOLE_TABLE
#define is_superseded (table > 0)
#else
#define is_superseded (watermark > 0)
#endif
#ifdef WEAK_PERMIT_DURING_REOPENING
#define is_permitted (!is_superseded)
#else
#define is_permitted (!is_superseded && draft == 0)
#endif

active proctype run_range() {
	if
	:: skip
	:: table = 1; watermark = 1
	:: table = 1
	fi;
end:	do
	:: d_step { clock < MAX_CLOCK -> clock++ }
	:: d_step { is_permitted -> permit = clock }
#if defined(WEAK_NO_PERMIT)
	:: d_step { reserved == 0 -> reserved = clock }
#elif defined(WEAK_CLOCK_OF_THE_VOTE)
	:: d_step { reserved == 0 && permit > 0 -> reserved = clock }
#else
	:: d_step { reserved == 0 && permit > 0 -> reserved = permit }
#endif
	/* The first poll of a reopening takes time. */
	:: d_step { draft == 0 && clock < MAX_CLOCK -> clock++; draft = clock }
	:: d_step { draft > 0 -> table = draft; watermark = draft; draft = 0 }
	:: assert(watermark == 0 || reserved < watermark)
	:: assert(watermark > 0 || draft > 0 || is_permitted)
	od
}

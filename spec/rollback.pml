/*
 * A group of four, with one colluder, that is restored from backups. Proofs from the abandoned history have generations
 * up to ABANDONED, and the clock is beyond them. The group reserves that generation and then takes it. Any decision
 * can stay unknown to the signers of a recovery, which leaves its proof outside the history that continues.
 *
 * Checked: no proof outside that history outranks a configuration that has saved a write. restore_permit.pml checks when the group may reserve.
 */
#define QUORUM 3
#define ABANDONED 2
#define CLOCK 5
#define MAX_GENERATION 8
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The current configuration. restored_count is the number of its honest members that were restored: a majority with the colluder. */
byte generation, reserved, restore_generation, restored_count;
/* The highest generation of a proof outside the history, and the lowest that has saved a write. */
byte rival = ABANDONED, saved = 255;

#define is_rolled_back (restore_generation == 0 || generation < restore_generation)
#ifdef WEAK_WRITE_BEFORE_GENERATION
#define acknowledgement_count 4
#else
#define acknowledgement_count (is_rolled_back -> 4 - restored_count : 4)
#endif

inline recover() { generation = reserved + 1; reserved = generation }

active proctype run_group() {
	select (restored_count : 2 .. 3);
end:	do
	:: d_step { acknowledgement_count >= QUORUM -> saved = (generation < saved -> generation : saved) }
	:: d_step { reserved < MAX_GENERATION -> recover() }
#ifdef WEAK_NO_RESERVATION
	:: d_step { is_rolled_back -> generation = MAX(CLOCK, reserved + 1); reserved = generation; restore_generation = generation }
	:: d_step { is_rolled_back && reserved < MAX_GENERATION -> rival = MAX(rival, MAX(CLOCK, reserved + 1)); recover() }
#else
	:: d_step { restore_generation == 0 -> reserved = MAX(CLOCK, reserved + 1); restore_generation = reserved }
	:: d_step { generation < restore_generation -> generation = restore_generation }
	/* A missed reservation keeps the generation. The clock of a missed second step is already reserved. */
	:: d_step { restore_generation == 0 && reserved < MAX_GENERATION -> rival = MAX(rival, generation); recover() }
	:: d_step { generation < restore_generation && reserved < MAX_GENERATION -> rival = MAX(rival, restore_generation); recover() }
#endif
	:: assert(saved > rival)
	od
}

/*
 * The generations of two halves that merge while either is recovered again and again. A half reads
 * its sibling's generation from a route of any age. No fault limit applies: either half can be
 * recovered alone although the merge is decided.
 *
 * Checked: such a recovery outranks the merge, so nobody drops it, or its records, for the merge.
 */
#define MAX_GENERATION 5
#define LOWER 0
#define UPPER 1
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte generation[2], reserved[2];
byte known_generation, merged_generation;
bool is_released, is_merged;

#ifdef WEAK_RECOVERY_IGNORES_RESERVATION
#define RECOVERED(half) (generation[half] + 1)
#else
#define RECOVERED(half) (reserved[half] + 1)
#endif

#if defined(WEAK_NO_UPPER_RESERVATION)
#define MAY_MERGE (generation[UPPER] <= reserved[LOWER])
#elif defined(WEAK_NO_LOWER_RESERVATION)
#define MAY_MERGE (generation[LOWER] <= reserved[UPPER])
#else
#define MAY_MERGE (generation[UPPER] <= reserved[LOWER] && generation[LOWER] <= reserved[UPPER])
#endif

#define STEPS(half, is_open) \
	:: d_step { is_open && reserved[half] < MAX_GENERATION -> generation[half] = RECOVERED(half); reserved[half] = generation[half] } \
	:: atomic { is_open -> \
		select (known_generation : 0 .. generation[1 - half]); \
		reserved[half] = MAX(reserved[half], known_generation); known_generation = 0 }

active proctype halves() {
end:	do
	STEPS(LOWER, !is_merged)
	STEPS(UPPER, !is_released)
	:: d_step { !is_released -> is_released = true }
	:: d_step { is_released && !is_merged && MAY_MERGE -> is_merged = true; merged_generation = MAX(generation[LOWER], generation[UPPER]) }
	:: d_step { is_merged -> assert(RECOVERED(LOWER) > merged_generation && RECOVERED(UPPER) > merged_generation) }
	od
}

/*
 * The operator signs three resets, of either half of the ring or of both. Each starts from any earlier list, even an outdated
 * one, or from the union of two. It takes its number from a clock with any value from 1 to 3, and may discard the records.
 * Two resets never have the same number. One process receives the lists and the proofs of their groups in any order.
 *
 * Checked: in each half, the process never leaves a group for one that was started without knowledge of it, accepts the proofs of
 * one group only, and sees no era decrease. A reset that discards takes an era above all that the process has seen before it.
 */
#define RESET_COUNT 3
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) >> (index)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Index 0 is the original ring. history[index] is the set of resets in the list that ends with that index. */
byte number[RESET_COUNT + 1], history[RESET_COUNT + 1], halves[RESET_COUNT + 1], era[RESET_COUNT + 1];
bool discards[RESET_COUNT + 1];
byte signed_count, held, base, other, clock, chosen, index, half, latest, previous;

/* find_latest sets result to the reset with the highest number in list that covers half. */
inline find_latest(list, result) {
	result = 0;
	for (index : 1 .. RESET_COUNT) {
		if :: CONTAINS(list, index) && CONTAINS(halves[index], half) && number[index] > number[result] -> result = index :: else fi
	}
}

#ifdef WEAK_ADOPT_BY_NUMBER
#define MAY_ADOPT(list) (number[list] > number[held])
#else
#define MAY_ADOPT(list) (list != held && (history[held] & ~history[list]) == 0)
#endif
#if defined(WEAK_ACCEPT_UNLISTED_NUMBER)
#define IS_VALID(group) (number[group] >= number[latest])
#elif defined(WEAK_ACCEPT_EARLIER_NUMBER)
#define IS_VALID(group) CONTAINS(history[held], group)
#else
#define IS_VALID(group) (CONTAINS(history[held], group) && number[group] >= number[latest])
#endif

inline receive(list) {
	for (half : 0 .. 1) {
		find_latest(history[held], latest);
		assert(!CONTAINS(halves[list], half) || !IS_VALID(list) || list == latest);
		if
		:: MAY_ADOPT(list) ->
			previous = latest;
			find_latest(history[list], latest);
			assert(CONTAINS(history[latest], previous) && era[latest] >= era[previous]);
			assert(latest == previous || !discards[latest] || era[latest] > era[previous])
		:: else
		fi
	}
	held = (MAY_ADOPT(list) -> list : held);
	half = 0; index = 0; latest = 0; previous = 0
}

inline sign() {
	signed_count++;
	history[signed_count] = history[base] | history[other] | BIT(signed_count);
	number[signed_count] = MAX(clock, MAX(number[base], number[other]) + 1);
#ifndef WEAK_RESOLUTION_OMITS_RANGES
	/* Two lists conflict if neither includes the other. The reset then covers the ranges of all that they do not share. */
	for (index : 1 .. RESET_COUNT) {
		if
		:: history[base] & ~history[other] && history[other] & ~history[base] && CONTAINS(history[base] ^ history[other], index) ->
			chosen = chosen | halves[index]
		:: else
		fi
	}
#endif
	halves[signed_count] = chosen;
	for (index : 0 .. signed_count - 1) {
#ifdef WEAK_ERA_FROM_ONE_LIST
		if :: CONTAINS(history[base], index) && halves[index] & chosen -> era[signed_count] = MAX(era[signed_count], era[index]) :: else fi
#else
		if :: CONTAINS(history[signed_count], index) && halves[index] & chosen -> era[signed_count] = MAX(era[signed_count], era[index]) :: else fi
#endif
	}
	era[signed_count] = era[signed_count] + discards[signed_count]
}

#define NEXT_NUMBER MAX(clock, MAX(number[base], number[other]) + 1)
#define RECEIVE(list) :: atomic { list <= signed_count -> receive(list) }

active proctype network() {
	history[0] = BIT(0);
	halves[0] = 3;
end:	do
	RECEIVE(0) RECEIVE(1) RECEIVE(2) RECEIVE(3)
	:: atomic { signed_count < RESET_COUNT ->
		select(base : 0 .. signed_count); select(other : 0 .. signed_count); select(clock : 1 .. 3); select(chosen : 1 .. 3);
		if
		:: NEXT_NUMBER != number[1] && NEXT_NUMBER != number[2] ->
			if :: discards[signed_count + 1] = true :: true fi;
			sign()
		:: else
		fi;
		base = 0; other = 0; clock = 0; chosen = 0; index = 0 }
	od
}

/*
 * The order of the control records of an inbox. inbox.pml shows what a listing returns, so this model has only its rule: a
 * listing has at least what was saved before it began, and at most what was sent. A record that was sent can arrive at any time.
 *
 * A version is (floor, hash). A change of the limits has a higher hash than a rotation, and the order of two changes is
 * arbitrary. A first call changes the limits to OTHER, and fails at any step. A second call then sets EXPECTED, which with
 * EXISTING are the current limits. Another device rotates meanwhile. Each announces a floor and its limits before it signs them.
 *
 * Checked: once the second call has succeeded, every listing finds its limits.
 */
#define MAX_FLOOR 4
#define OTHER 0
#define EXPECTED 1
#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* The hashes: 0 and 1 for a rotation with those limits, and 2 and 3 for a change. is_swapped reverses each pair. */
#define VERSION(floor, is_change, limits) (4 * (floor) + 2 * (is_change) + ((limits) ^ is_swapped))
#define FLOOR(version) ((version) / 4)
#define LIMITS(version) (((version) % 2) ^ is_swapped)

bit is_swapped;
int sent;
byte saved;
/* The highest saved floors that a change and a rotation have announced with OTHER. */
byte announced_change, announced_rotation;
bool has_failed;

inline list() {
	atomic {
		select(listed : saved .. 4 * MAX_FLOOR + 3);
		listed = (listed == saved || (sent >> listed) & 1 -> listed : saved)
	}
}

inline write(version) {
	sent = sent | 1 << (version);
	saved = MAX(saved, version)
}

/* It saves base, and signs the next floor unless its listing finds another control record. */
inline rotate(is_change, limits) {
	atomic {
		saved = MAX(saved, base);
		announced_change = (is_change && limits == OTHER -> MAX(announced_change, FLOOR(base) + 1) : announced_change);
		announced_rotation = (!is_change && limits == OTHER -> MAX(announced_rotation, FLOOR(base) + 1) : announced_rotation)
	}
	list();
	if
	:: listed == base && FLOOR(base) < MAX_FLOOR ->
		write(VERSION(FLOOR(base) + 1, is_change, limits));
		base = VERSION(FLOOR(base) + 1, is_change, limits)
	:: else
	fi
}

proctype first_call() {
	byte base, listed;
	list();
	base = listed;
	do
	:: rotate(1, OTHER); list(); base = listed
	od unless { has_failed }
}

proctype rotator() {
	byte base, listed;
end:
	do
	:: list();
		base = listed;
		if
		:: base != 0 -> rotate(0, LIMITS(base))
		:: else
		fi
	od
}

proctype second_call() {
	byte base, listed, min_floor;
	atomic {
		has_failed = true;
#ifndef WEAK_IGNORE_EARLIER_CHANGE
		min_floor = announced_change + 1
#endif
	}
	do
	:: atomic {
#ifndef WEAK_IGNORE_ROTATION
			min_floor = MAX(min_floor, announced_rotation + 1);
#endif
			list()
		}
		if
		:: listed == 0 || LIMITS(listed) != EXPECTED || FLOOR(listed) < min_floor -> base = listed; rotate(1, EXPECTED)
		:: else ->
			if
			:: listed == base -> break
			:: else -> base = listed; saved = MAX(saved, base)
			fi
		fi
	od;
	list();
	assert(LIMITS(listed) == EXPECTED)
}

init {
	atomic {
		select(is_swapped : 0 .. 1);
#ifdef EXISTING
		saved = VERSION(1, 1, EXPECTED);
#endif
		run first_call(); run rotator(); run second_call()
	}
}

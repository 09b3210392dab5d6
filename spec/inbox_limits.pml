/*
 * The order of the control records of an inbox. inbox.pml shows what a listing returns, so this model has only its rule: a
 * listing has at least what was saved before it began, and at most what was sent. A record that was sent can arrive at any time.
 *
 * A version is (floor, hash). The first record of a call has a higher hash than a rotation, and the order of two of a kind is
 * arbitrary. Each signer announces a floor and its limits first. A first call sets the limits 0, and fails at any step. A second
 * call then sets the limits 1, which with EXISTING are the current ones. Another device rotates meanwhile.
 *
 * With SLOW, the first call does not fail, and the second begins once it has sent a record. No other device rotates.
 *
 * Checked: once the second call has succeeded, every listing finds its limits.
 */
#ifdef SLOW
#define MAX_FLOOR 6
#else
#define MAX_FLOOR 4
#endif
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define VERSION(floor, is_change, limits) (4 * (floor) + 2 * (is_change) + ((limits) ^ is_swapped))
#define FLOOR(version) ((version) / 4)
#define LIMITS(version) (((version) % 2) ^ is_swapped)

bit is_swapped;
int sent;
byte saved;
/* The highest saved floors that a change and a rotation have announced, by their limits. */
byte changes[2], rotations[2];
bool has_failed;

inline list() {
	atomic {
		select(listed : saved .. 4 * MAX_FLOOR + 3);
		listed = (listed == saved || (sent >> listed) & 1 -> listed : saved)
	}
}

/* It saves base, and signs the next floor unless its listing finds another control record. */
inline rotate(is_change, limits) {
	atomic {
		saved = MAX(saved, base);
		if
		:: is_change -> changes[limits] = MAX(changes[limits], FLOOR(base) + 1)
		:: else -> rotations[limits] = MAX(rotations[limits], FLOOR(base) + 1)
		fi
	}
	list();
	if
	:: atomic { listed == base && FLOOR(base) < MAX_FLOOR -> base = VERSION(FLOOR(base) + 1, is_change, limits); sent = sent | 1 << base; own = base; listed = 0 }
		saved = MAX(saved, base)
	:: else
	fi
}

proctype rotator() {
	byte base, listed, own;
end:
	do
	:: atomic { list(); base = listed; own = 0 }
		if
		:: base != 0 -> rotate(0, LIMITS(base))
		:: else
		fi
	od
}

#ifdef WEAK_REPEAT_OVER_LATER_CALL
#define MAY_BE_REPLACED false
#else
#define MAY_BE_REPLACED (own != 0 && LIMITS(listed) != limits && (FLOOR(listed) > FLOOR(own) || FLOOR(listed) >= min_floor))
#endif
#ifdef WEAK_REPEAT_AS_A_CHANGE
#define IS_CHANGE true
#else
#define IS_CHANGE (own == 0)
#endif

/* own is the latest control record that the call has sent. */
proctype call(bit limits) {
	byte base, listed, min_floor, own;
	{
		atomic {
#ifdef SLOW
			limits == 0 || sent != 0;
#else
			has_failed = has_failed || limits == 1;
#endif
#ifndef WEAK_IGNORE_EARLIER_CHANGE
			min_floor = changes[1 - limits] + 1
#endif
		}
		do
		:: atomic {
#ifndef WEAK_IGNORE_ROTATION
				min_floor = MAX(min_floor, rotations[1 - limits] + 1);
#endif
				list()
			}
			if
			:: MAY_BE_REPLACED -> goto finished
			:: !MAY_BE_REPLACED && (listed == 0 || LIMITS(listed) != limits || FLOOR(listed) < min_floor) -> base = listed; rotate(IS_CHANGE, limits)
			:: else ->
				if
				:: listed == own -> break
				:: else -> own = listed; saved = MAX(saved, own)
				fi
			fi
		od;
		list();
		assert(limits == 0 || LIMITS(listed) == 1)
	} unless { limits == 0 && has_failed }
finished:
	base = 0; listed = 0; min_floor = 0; own = 0
}

init {
	atomic {
		select(is_swapped : 0 .. 1);
#ifdef EXISTING
		saved = VERSION(1, 1, 1);
#endif
#ifdef SLOW
		/* An earlier call may have failed, so that the first call rotates twice. */
		if
		:: changes[1] = FLOOR(saved) + 1
		:: skip
		fi;
#else
		run rotator();
#endif
		run call(0); run call(1)
	}
}

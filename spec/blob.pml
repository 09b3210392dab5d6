/*
 * One saved blob that expires at time 1, in a group of 4 members of which 1 is faulty. The arrays hold the 3 honest members.
 * The first has a clock that is arbitrarily fast. Each member measures the network time, the median of the clocks, and its
 * latest measurement is at most 1 behind. A blob is obsolete from its expiry on, and is dropped 1 later.
 *
 * Checked: a checkpoint that 2 honest members sign has the blob while that is live, and a successor that needs the blob
 * of a checkpoint finds it at every honest member that has held it.
 */
#define EXPIRY 1
#ifdef WEAK_DROP_WITHOUT_DELAY
#define DROP_TIME EXPIRY
#else
#define DROP_TIME (EXPIRY + 1)
#endif
#ifdef WEAK_OWN_CLOCK
#define IS_OBSOLETE(m) (m == 0 || measured[m] >= EXPIRY)
#else
#define IS_OBSOLETE(m) (measured[m] >= EXPIRY)
#endif
#define SIGNS_WITHOUT(m) (!holds[m] || IS_OBSOLETE(m))

/* The last measurement is that of the successor. */
byte time, measured[4];
bool holds[3], has_dropped;

active proctype group() {
	byte m;
	atomic { holds[0] = true; holds[1] = true; holds[2] = true; select(m : 0 .. 2); holds[m] = false; m = 0 }
end:
	do
	:: atomic { time < 3 && measured[0] == time && measured[1] == time && measured[2] == time && measured[3] == time -> time++ }
	:: atomic { select(m : 0 .. 3); measured[m] = time; m = 0 }
	:: atomic {
			select(m : 0 .. 2);
			if
			:: holds[m] && measured[m] >= DROP_TIME -> holds[m] = false; has_dropped = true
			:: else
			fi;
			m = 0
		}
	:: SIGNS_WITHOUT(0) + SIGNS_WITHOUT(1) + SIGNS_WITHOUT(2) >= 2 -> assert(time >= EXPIRY)
	:: atomic { !IS_OBSOLETE(3) -> assert(!has_dropped) }
	od
}

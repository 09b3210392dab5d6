/*
 * One entry of an inbox, in a group of 4 members of which 1 is faulty. The arrays hold the 3 honest members, and a quorum
 * is 2 of them. Before it votes, a member may merge anything that was ever signed, and the faulty member adds such records
 * to listings. It omits everything, and what it invents has no signature. Each client can stop at any step.
 *
 * The control record is a floor: generations below it are dropped, the floor is closed, and later ones are open. The owner
 * raises the floor after it has carried the unacknowledged entries of the closed generation into the next.
 *
 * With OVERFLOW, a member may omit the entry from its vote, but no acknowledgement. The vote then has a marker.
 *
 * Checked: a listing has the entry if its append was saved before. With ACKNOWLEDGE, it lacks the entry if an
 * acknowledgement was saved before. With HANDOFF, a checkpoint replaces the group once.
 */
#define HONEST_COUNT 3
#ifdef ACKNOWLEDGE
#define MAX_FLOOR 5
#else
#define MAX_FLOOR 4
#endif
#define HAS(set, index) (((set) >> (index)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* A version is twice the generation, plus 1 for an acknowledgement. Zero is an absent key. */
#define IS_ENTRY(version) ((version) != 0 && (version) % 2 == 0)
#define KEEP(version, floor) ((version) / 2 < (floor) -> 0 : (version))

byte floors[HONEST_COUNT], versions[HONEST_COUNT];
/* The signed records: the highest floor, the first attempt and the latest copy of the entry, and its acknowledgement. */
byte signed_floor, signed_append, signed_copy, signed_acknowledgement;
bool is_append_saved, is_acknowledgement_saved;
/* Votes of different configurations never add up, so a handoff waits until no quorum is half collected. */
byte open_vote_count;

inline select_signed(result) {
	if
	:: result = signed_append
	:: result = signed_copy
	:: result = signed_acknowledgement
	fi
}

inline merge(floor, version) {
	floors[m] = MAX(floors[m], floor);
	versions[m] = MAX(versions[m], version);
	versions[m] = KEEP(versions[m], floors[m])
}

inline select_voter() {
	if
	:: !HAS(voters, 0) -> m = 0
	:: !HAS(voters, 1) -> m = 1
	:: !HAS(voters, 2) -> m = 2
	fi;
	voters = voters | 1 << m;
	if
	:: merge(signed_floor, 0)
	:: select_signed(other); merge(0, other); other = 0
	:: skip
	fi
}
#define IS_QUORUM (voters == 3 || voters >= 5)
#define ASK_QUORUM(step) \
	do \
	:: atomic { !IS_QUORUM -> select_voter(); open_vote_count++; step; m = 0 } \
	:: atomic { IS_QUORUM -> voters = 0; open_vote_count = open_vote_count - 2; break } \
	od

/* A write includes the control record that the writer holds. A member refuses a closed generation. */
inline store(floor, version) {
	merge(floor, 0);
	if
#ifdef WEAK_ACCEPT_CLOSED_GENERATION
	:: version / 2 >= floors[m] -> merge(0, version)
#else
	:: version / 2 > floors[m] -> merge(0, version)
#endif
	:: else -> is_refused = true
	fi
}

#if defined(OVERFLOW) && !defined(WEAK_IGNORE_OVERFLOW_MARKER)
#define NOTE_MARKER is_partial = true
#else
#define NOTE_MARKER skip
#endif
#ifdef WEAK_OMIT_ACKNOWLEDGEMENT
#define MAY_OMIT(version) true
#else
#define MAY_OMIT(version) IS_ENTRY(version)
#endif

inline add_to_listing() {
#ifdef WEAK_LIST_WITHOUT_CONTROL
	known_floor = 0;
#else
	known_floor = MAX(known_floor, floors[m]);
#endif
#ifdef WEAK_LIST_ONLY_COMMON_ENTRIES
	listed = (IS_QUORUM && listed != versions[m] -> 0 : versions[m])
#elif defined(OVERFLOW)
	if
	:: MAY_OMIT(versions[m]) -> NOTE_MARKER
	:: listed = MAX(listed, versions[m])
	fi
#else
	listed = MAX(listed, versions[m])
#endif
}

inline finish_listing() {
	if
	:: select_signed(other); listed = MAX(listed, other); other = 0
	:: skip
	fi;
	listed = KEEP(listed, known_floor)
}

/* The sender's rounds matter only for the saved entry, since members merge whatever is signed. */
inline append(generation) {
#ifdef ACKNOWLEDGE
	atomic { is_refused = true; known_floor = 0 }
#else
	ASK_QUORUM(store(known_floor, 2 * (generation)));
	atomic { is_append_saved = !is_refused; known_floor = 0 }
#endif
}

active proctype sender() {
	byte m, voters, other, known_floor;
	bool is_refused;
end_start:
	atomic { signed_floor == 1 -> known_floor = signed_floor; signed_append = 2 * (known_floor + 2) }
	append(known_floor + 2);
end:
	atomic {
#ifdef WEAK_REPEAT_IN_ANY_GENERATION
		is_refused ->
#else
		is_refused && signed_floor + 1 <= signed_append / 2 + 1 ->
#endif
		is_refused = false; known_floor = signed_floor; signed_copy = MAX(signed_copy, 2 * (known_floor + 1))
	}
	append(known_floor + 1)
}

#ifdef ACKNOWLEDGE
active proctype acknowledger() {
	byte m, voters, other, known_floor;
	bool is_refused;
end:
	signed_append != 0;
	/* Each floor is saved before the next is signed, so a listing finds one of the last two. */
	if
	:: known_floor = signed_floor
	:: atomic { signed_floor > 0 -> known_floor = signed_floor - 1 }
	fi;
#ifdef WEAK_ACKNOWLEDGE_IN_OPEN_GENERATION
	signed_acknowledgement = 2 * (known_floor + 2) + 1;
#else
	signed_acknowledgement = 2 * (known_floor + 4) + 1;
#endif
	ASK_QUORUM(store(known_floor, signed_acknowledgement));
	atomic { is_acknowledgement_saved = !is_refused; known_floor = 0 }
}
#endif

active proctype rotator() {
	byte m, voters, other, known_floor, listed;
	bool is_refused, is_partial;
start:
	do
	:: signed_floor < MAX_FLOOR ->
#ifdef ACKNOWLEDGE
		/* Nothing depends on the interleaving of these votes with others, and it would multiply the states. */
		atomic {
			select(other : 0 .. 2);
			for (m : 0 .. 2) {
				if
				:: m != other -> merge(signed_floor, 0); add_to_listing()
				:: else
				fi
			}
			m = 0; other = 0; finish_listing(); known_floor = 0
		}
#elif defined(WEAK_LIST_MEMBERS_WITH_OPEN_GENERATION)
		ASK_QUORUM(merge(signed_floor, 0));
		ASK_QUORUM(add_to_listing());
#else
		ASK_QUORUM(merge(signed_floor, 0); add_to_listing());
#endif
#ifndef ACKNOWLEDGE
		atomic { finish_listing(); known_floor = 0 }
#endif
#ifdef OVERFLOW
		if
		:: atomic { is_partial -> is_partial = false; listed = 0; goto start }
		:: else
		fi;
#endif
		if
#ifndef WEAK_NO_CARRY
#ifdef WEAK_TRUST_CARRIED_COPY
		:: atomic { IS_ENTRY(listed) && listed / 2 == signed_floor ->
#else
		:: atomic { IS_ENTRY(listed) && (listed / 2 == signed_floor || listed == signed_copy && listed / 2 == signed_floor + 1) ->
#endif
				listed = 2 * (signed_floor + 1);
				signed_copy = MAX(signed_copy, listed) }
			if
#if defined(WEAK_RAISE_BEFORE_CARRY_IS_SAVED) || defined(ACKNOWLEDGE)
			:: skip
#else
			:: atomic { listed = 0; goto start } /* Another device continues. */
			:: ASK_QUORUM(store(signed_floor, listed))
#endif
			fi
#endif
		:: else
		fi;
		atomic { signed_floor++; listed = 0 }
	:: else -> break
	od
}

/* A floor that is signed during a listing can drop an entry whose carried copy the earlier votes lack. */
active proctype lister() {
	byte m, voters, other, known_floor, listed, first_floor;
	bool has_lower_floor, is_partial;
end:
	atomic {
#ifdef ACKNOWLEDGE
		is_acknowledgement_saved ->
#else
		is_append_saved ->
#endif
		if
		:: known_floor = signed_floor
		:: skip
		fi;
		first_floor = known_floor
	}
	ASK_QUORUM(has_lower_floor = IS_QUORUM && floors[m] != known_floor; add_to_listing());
	atomic {
		finish_listing();
		if
#ifndef WEAK_COUNT_VOTES_BEFORE_FLOOR
		:: known_floor > first_floor && has_lower_floor /* The listing starts again. */
#endif
#ifdef ACKNOWLEDGE
		:: else -> assert(!IS_ENTRY(listed))
#else
		:: else -> assert(IS_ENTRY(listed) || is_partial)
#endif
		fi;
		known_floor = 0; listed = 0; first_floor = 0; has_lower_floor = false
	}
}

#ifdef HANDOFF
#ifdef WEAK_ROOT_WITHOUT_CONTROL
#define COVERS(m) (version >= versions[m] || KEEP(versions[m], floor) == 0)
#else
#define COVERS(m) (floor >= floors[m] && (version >= versions[m] || KEEP(versions[m], floor) == 0))
#endif
active proctype handoff() {
	byte m, floor, version;
	atomic {
		open_vote_count == 0 ->
		select(floor : 0 .. signed_floor);
		if
		:: select_signed(version)
		:: skip
		fi;
		if
		:: COVERS(0) + COVERS(1) + COVERS(2) >= 2 ->
			for (m : 0 .. 2) { floors[m] = floor; versions[m] = KEEP(version, floor) }
		:: else
		fi;
		m = 0; floor = 0; version = 0
	}
}
#endif

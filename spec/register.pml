/*
 * The writes of one name in a group of 4 members, of which 1 is faulty. The arrays hold the 3 honest members. A quorum
 * is 2 of them and the faulty one, which casts whatever vote is needed and can attach anything that was ever sent.
 *
 * Before each vote, a member may merge any record, promise and fence that was ever sent. That covers late datagrams,
 * anti-entropy and relaying by the faulty member. MERGE_ONLY_RECORDS makes larger cases feasible: a merged promise only
 * causes refusals. Each writer makes one call, knows nothing of earlier ones, has any clock, and can stop at any step.
 * That is a crash, a timeout, a member that yields to a running write, or a lifetime that has ended.
 *
 * A version is sequence * WRITERS + hash, where the hash is the writer's process id. Version 0 is the initial record.
 *
 * HANDOFF    keeps only the state of 2 honest members. promise.pml has the steps of a handoff.
 * RESET      starts an era without promises, from any sent record. A reset that keeps the era must keep them, like HANDOFF.
 * REPEAT     lets a writer start any round again, as the parts of a split batch do, and publish its record again later.
 * LIFETIME   lets a put sign again after a successful prepare, to correct its expiry.
 * COALESCE   lets a put succeed for an earlier one too, whose record has the sequence below and is never sent.
 * STRICT     publishes each conditional record without if_newer=succeed, so that the tie property applies to it.
 * IDENTICAL  gives the conditional records of all writers one hash. Their fences differ by the writer's salt. That
 *            holds for one handoff, so a conditional write that spans two has an unknown outcome.
 *
 * Checked:
 *   order        A sent record outranks every other record that was sent before its call began, saved or not.
 *   condition    No sent conditional record skips a saved write, and no two saved ones have one version.
 *   tie          Two records of Publish with one sequence are never both saved.
 *   reuse        A signed put is not sent if another record with its sequence was saved before its prepare, and nothing
 *                higher has been sent (REUSE).
 *   freshness    A read returns no version below one that was saved before it began (READER).
 *   once         A reader never sees the value of one call, then another, then the first again (READER).
 *   update       The highest saved value contains every Update that has returned (UPDATE).
 */
#ifndef WRITERS
#define WRITERS 2
#endif
#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 4
#endif
/* The highest sequence that a clock or an application chooses without a quorum's votes. */
#ifndef MAX_GUESS
#define MAX_GUESS 2
#endif
/* The kinds of call, as a bit set. SIGNED is a put whose sequence comes from GetNextSequence. With any other, it is PUBLISH. */
#define PUT 1
#define CONDITIONAL 2
#define PUBLISH 4
#define SIGNED 8
#ifndef CALLS
#define CALLS 15
#endif
#define FIRST_SEQUENCE_OF_RESET 3
#ifdef STRICT
#define IS_PUBLISHED (call == PUBLISH || call == CONDITIONAL)
#else
#define IS_PUBLISHED (call == PUBLISH)
#endif

#define HONEST_COUNT 3
#ifdef WEAK_SMALL_QUORUM
#define HONEST_VOTES 1
#else
#define HONEST_VOTES 2
#endif
#define VERSION_COUNT ((MAX_SEQUENCE + 1) * WRITERS)
#define SEQUENCE(version) ((version) / WRITERS)
#define HAS(set, index) (((set) >> (index)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define TOP(m) MAX(record[m], MAX(promise[m], fence[m]))

byte record[HONEST_COUNT], promise[HONEST_COUNT], fence[HONEST_COUNT];
/* voted holds the set of processes that count this member in their current quorum, and salt the maker of its fence. */
byte voted[HONEST_COUNT], salt[HONEST_COUNT];
bit epoch;
/* Sets of versions. */
int sent_records = 1, sent_promises, sent_fences;
/* History variables, which only the assertions read. skipped holds the versions between a conditional record and its base. */
int saved, skipped, published, published_sequences;
byte highest_sent, highest_saved;
#ifdef UPDATE
/* A value is the set of the writers whose change it contains. */
byte value[VERSION_COUNT], returned_updates;
#endif
/* Temporaries, which are zero outside an atomic step. */
byte m, cursor, merged;

#if defined(RESET) && !defined(WEAK_RESET_KEEPS_ERA)
#define IS_IN_ERA(version) ((SEQUENCE(version) >= FIRST_SEQUENCE_OF_RESET) == epoch)
#else
#define IS_IN_ERA(version) true
#endif

#define RAISE(set, result, k) :: k < VERSION_COUNT && k > result && HAS(set, k) && IS_IN_ERA(k) -> result = k
/* Leaves result unchanged, or raises it to any element of set in the current era. */
inline raise_to_any(set, result) {
	if
	:: skip
	RAISE(set, result, 2) RAISE(set, result, 3) RAISE(set, result, 4)
	RAISE(set, result, 5) RAISE(set, result, 6) RAISE(set, result, 7)
	RAISE(set, result, 8) RAISE(set, result, 9) RAISE(set, result, 10)
	RAISE(set, result, 11) RAISE(set, result, 12) RAISE(set, result, 13)
	RAISE(set, result, 14) RAISE(set, result, 15) RAISE(set, result, 16)
	RAISE(set, result, 17) RAISE(set, result, 18) RAISE(set, result, 19)
	fi
}

/* The members are interchangeable, so sorting them merges equivalent states. */
#define SORT_KEY(i) (record[i] << 24 | promise[i] << 16 | fence[i] << 8 | salt[i] << 5 | voted[i])
#define SWAP(array, a, b) merged = array[a]; array[a] = array[b]; array[b] = merged
inline sort_pair(a, b) {
	if
	:: SORT_KEY(a) > SORT_KEY(b) ->
		SWAP(record, a, b); SWAP(promise, a, b); SWAP(fence, a, b); SWAP(voted, a, b); SWAP(salt, a, b); merged = 0
	:: else
	fi
}

inline forget_voters() {
	voted[0] = voted[0] & ~(1 << _pid); voted[1] = voted[1] & ~(1 << _pid); voted[2] = voted[2] & ~(1 << _pid);
	vote_epoch = 0
}

/* A record replaces the promise that it has reached. A fence stays. */
inline drop_covered() {
	if
	:: promise[m] <= record[m] -> promise[m] = 0
	:: else
	fi;
#ifdef WEAK_DROP_COVERED_FENCE
	if
	:: fence[m] <= record[m] -> fence[m] = 0
	:: else
	fi
#endif
}

/* Selects the next voter m of the caller's quorum. Votes of two configurations do not add up. */
inline select_voter() {
	if
	:: vote_count == 0 || vote_epoch == epoch
	:: else -> goto stop
	fi;
	if
	:: !HAS(voted[0], _pid) -> m = 0
	:: !HAS(voted[1], _pid) -> m = 1
	:: !HAS(voted[2], _pid) -> m = 2
	fi;
	merged = record[m]; raise_to_any(sent_records, merged); record[m] = merged;
#ifndef MERGE_ONLY_RECORDS
	merged = promise[m]; raise_to_any(sent_promises, merged); promise[m] = merged;
	merged = fence[m]; raise_to_any(sent_fences, merged);
#ifdef IDENTICAL
	if
	:: merged > fence[m] -> select(cursor : 0 .. WRITERS - 1); salt[m] = cursor; cursor = 0
	:: else
	fi;
#endif
	fence[m] = merged;
#endif
	merged = 0
}

inline count_vote() {
	d_step {
		drop_covered();
		vote_count++;
		if
		:: vote_count < HONEST_VOTES -> voted[m] = voted[m] | 1 << _pid; vote_epoch = epoch
		:: else -> forget_voters()
		fi;
		m = 0;
		sort_pair(0, 1); sort_pair(1, 2); sort_pair(0, 1)
	}
}

inline require_era() {
	if
	:: IS_IN_ERA(version)
#ifdef WEAK_PREPARE_ACCEPTS_LATER_ERA
	:: epoch == 0
#endif
	:: else -> m = 0; goto stop
	fi
}

/* Chooses the lowest sequence from minimum that the call may use. */
inline choose_version(minimum) {
	cursor = minimum;
#ifdef RESET
#ifndef WEAK_RESET_KEEPS_ERA
	cursor = (epoch -> MAX(cursor, FIRST_SEQUENCE_OF_RESET) : cursor);
#endif
#endif
#if defined(COALESCE) && !defined(WEAK_UNALIGNED_SEQUENCES)
	/* Puts use multiples of 3, unsent records the sequences below those, and all other calls the rest. */
	cursor = (call == PUT -> (cursor + 2) / 3 * 3 : (cursor + 1) / 3 * 3 + 1);
#endif
	if
	:: cursor > MAX_SEQUENCE -> cursor = 0; goto stop
#ifdef IDENTICAL
	:: else -> version = cursor * WRITERS + (call == CONDITIONAL -> 0 : _pid); cursor = 0
#else
	:: else -> version = cursor * WRITERS + _pid; cursor = 0
#endif
	fi
}

inline choose_any_version() {
	select(cursor : 1 .. MAX_GUESS);
	choose_version(cursor)
}

active [WRITERS] proctype writer() {
	/* earlier is the highest record that was sent before the call began, and earlier_saved the highest saved one. */
	byte call, version, base, top, earlier, earlier_saved, vote_count;
	/* is_informed says that the version is above a quorum's tops, and is_lacking that a voter does not hold the record. */
	bit vote_epoch, is_informed, is_refused, is_lacking, has_retried;
#ifdef REUSE
	/* tied is a record with the sequence of version that was saved before the prepare began, or zero. */
	byte tied;
#endif

	atomic {
		earlier = highest_sent;
#ifdef COALESCE
		earlier_saved = highest_saved;
#endif
		if
		:: CALLS & PUT -> call = PUT
		:: CALLS & CONDITIONAL -> call = CONDITIONAL; goto read
		:: CALLS & PUBLISH -> call = PUBLISH
		:: CALLS & SIGNED -> call = SIGNED; goto read
#ifdef WEAK_TRUST_ANY_SEQUENCE
		:: CALLS & SIGNED -> call = SIGNED; is_informed = true
#endif
		fi;
		choose_any_version();
#ifdef WEAK_FIRST_WRITE_WITHOUT_PROMISE
		if
		:: highest_saved == 0 -> goto send
		:: else
		fi;
#endif
		goto prepare
	}

	/* The caller learns the highest promise. A conditional record may be signed elsewhere, with any sequence. */
read:	atomic {
		select_voter();
#ifdef WEAK_NEXT_SEQUENCE_IGNORES_PROMISES
		top = MAX(top, record[m]);
#else
		top = MAX(top, TOP(m));
#endif
		count_vote();
		if
		:: vote_count < HONEST_VOTES -> goto read
		:: else -> vote_count = 0
		fi;
		raise_to_any(sent_records | sent_promises | sent_fences, top);
		if
		:: choose_version(SEQUENCE(top) + 1)
#ifndef UPDATE
		:: call == CONDITIONAL -> choose_any_version()
#endif
		fi;
#ifndef WEAK_CONDITIONAL_BELOW_TOP
		if
		:: version < top -> goto stop
		:: else
		fi;
#endif
#ifdef WEAK_BASE_FROM_FIRST_READ
		base = MAX(record[0], record[1]);
#endif
		top = 0; is_informed = true
	}

prepare:	atomic {
#ifdef REUSE
		tied = (vote_count == 0 && SEQUENCE(highest_saved) == SEQUENCE(version) -> highest_saved : tied);
#endif
		if
		:: call == CONDITIONAL -> sent_fences = sent_fences | 1 << version
		:: else -> sent_promises = sent_promises | 1 << version
		fi;
		select_voter();
		require_era();
		if
		:: call == CONDITIONAL ->
			if
			:: version > fence[m] && version > record[m] ->
				fence[m] = version;
#ifdef IDENTICAL
				salt[m] = _pid
#endif
			:: else
			fi;
			is_refused = is_refused || fence[m] != version;
#if defined(IDENTICAL) && !defined(WEAK_ACCEPT_ANY_FENCE_OF_THE_VERSION)
			is_refused = is_refused || salt[m] != _pid;
#endif
#ifndef WEAK_BASE_FROM_FIRST_READ
			base = MAX(base, record[m])
#endif
		:: else ->
			promise[m] = MAX(promise[m], version);
			if
			:: is_informed ->
#ifndef WEAK_FRESH_SEQUENCE_ALLOWS_TIE
				is_refused = is_refused || call == SIGNED && SEQUENCE(record[m]) == SEQUENCE(version) && record[m] != version;
#endif
				skip
			:: else ->
				top = MAX(top, TOP(m));
				is_lacking = is_lacking || record[m] != version;
#ifndef WEAK_IGNORE_EQUAL_SEQUENCE
				is_refused = is_refused || SEQUENCE(record[m]) >= SEQUENCE(version) && record[m] != version;
#endif
#if defined(WEAK_REPUBLISH_BELOW_PROMISE)
				is_refused = is_refused || TOP(m) != version && record[m] != version
#elif !defined(WEAK_IGNORE_PROMISES)
				is_refused = is_refused || TOP(m) != version
#endif
			fi
		fi;
		count_vote();
		if
		:: vote_count < HONEST_VOTES -> goto prepare
		:: else -> vote_count = 0
		fi;
		if
		/* The faulty member can cause the second attempt whenever it holds something higher. */
		:: call == PUT && !is_informed ->
			raise_to_any(sent_records | sent_promises | sent_fences, top);
			choose_version(SEQUENCE(top) + 1);
			is_informed = true; is_refused = false; is_lacking = false; top = 0;
#ifndef WEAK_NO_SECOND_PROMISE
			goto prepare
#endif
#ifdef LIFETIME
		:: call == PUT && !is_refused ->
			choose_version(SEQUENCE(version) + 1);
			is_informed = true; is_lacking = false; top = 0;
#ifndef WEAK_NEW_EXPIRY_WITHOUT_PROMISE
			goto prepare
#endif
#endif
#ifdef REPEAT
		:: is_refused = false; is_lacking = false; top = 0; base = 0; goto prepare
#endif
		:: call == PUBLISH && !is_refused && !is_lacking -> goto succeed
		:: skip
		fi;
		top = 0; is_lacking = false;
		if
		:: call == CONDITIONAL -> raise_to_any(sent_records, base)
		:: else
		fi;
#ifdef WEAK_UPDATE_TRUSTS_ITS_BASE
		if
		:: HAS(value[base], _pid) -> returned_updates = returned_updates | 1 << _pid; goto stop
		:: else
		fi;
#endif
		if
		:: is_refused || SEQUENCE(base) >= SEQUENCE(version) -> goto retry
		:: else
		fi;
send:		assert(version >= earlier); /* order */
#ifdef REUSE
		assert(call != SIGNED || tied == 0 || highest_sent > tied); /* reuse */
#endif
		if
		:: call == CONDITIONAL -> skipped = skipped | ((1 << version) - (2 << base))
		:: else
		fi;
		assert((skipped & saved) == 0); /* condition */
#ifdef UPDATE
		value[version] = value[base] | 1 << _pid;
#endif
		base = 0; earlier = 0; is_informed = false;
		sent_records = sent_records | 1 << version;
		highest_sent = MAX(highest_sent, version)
	}

write:	atomic {
		select_voter();
		require_era();
#ifdef WEAK_ACKNOWLEDGE_HELD_RECORD
		if
		:: record[m] == version -> goto counted
		:: else
		fi;
#endif
		record[m] = MAX(record[m], version);
		drop_covered();
#if defined(IDENTICAL) && !defined(WEAK_SEND_IGNORES_SALT)
		is_refused = is_refused || call == CONDITIONAL && fence[m] == version && salt[m] != _pid;
#endif
		if
#if defined(WEAK_CONDITIONAL_BELOW_PROMISE)
		:: call == PUBLISH -> is_refused = is_refused || TOP(m) != version
#elif !defined(WEAK_PUBLISH_BELOW_PROMISE)
		:: IS_PUBLISHED -> is_refused = is_refused || TOP(m) != version
#endif
#ifdef WEAK_PUT_IGNORES_FENCE
		:: call == PUT
#endif
#ifdef WEAK_FENCE_COMPARES_SEQUENCES
		:: else -> is_refused = is_refused || SEQUENCE(fence[m]) > SEQUENCE(version)
#else
		:: else -> is_refused = is_refused || fence[m] > version
#endif
		fi;
counted:	count_vote();
		if
		:: vote_count < HONEST_VOTES -> goto write
		:: else -> vote_count = 0
		fi;
		if
#ifdef REPEAT
		:: is_refused -> is_refused = false; goto write
#endif
#ifdef WEAK_SIGN_AGAIN_AFTER_THE_SEND
		:: is_refused -> is_refused = false; choose_version(SEQUENCE(version) + 2); goto prepare
#endif
		:: is_refused -> goto retry
		:: else
		fi;
succeed:	assert(call != CONDITIONAL || !HAS(saved, version)); /* condition */
#ifdef COALESCE
		if
		:: call == PUT && SEQUENCE(version) > 1 ->
#ifdef WEAK_COALESCE_AFTER_THE_PREPARE
			earlier_saved = highest_saved;
#endif
#ifndef WEAK_UNALIGNED_SEQUENCES
			assert(SEQUENCE(version) - 1 > SEQUENCE(earlier_saved)); /* order */
#endif
			saved = saved | 1 << (version - WRITERS)
		:: skip
		fi;
#endif
		saved = saved | 1 << version; highest_saved = MAX(highest_saved, version);
		assert((skipped & saved) == 0); /* condition */
		if
		:: IS_PUBLISHED && !HAS(published, version) ->
			assert(!HAS(published_sequences, SEQUENCE(version))); /* tie */
			published = published | 1 << version;
			published_sequences = published_sequences | 1 << SEQUENCE(version)
		:: else
		fi;
#ifdef UPDATE
		returned_updates = returned_updates | 1 << _pid;
		assert((value[highest_saved] & returned_updates) == returned_updates); /* update */
#endif
		goto stop;

retry:
#ifdef UPDATE
		if
		:: !has_retried -> has_retried = true; is_refused = false; version = 0; base = 0; goto read
		:: else
		fi;
#endif
stop:		base = 0; top = 0; earlier = 0; earlier_saved = 0; vote_count = 0; forget_voters();
		is_informed = false; is_refused = false; is_lacking = false; has_retried = false;
#ifdef REPEAT
		if
		:: call == PUBLISH && version != 0 -> goto republish
		:: else
		fi;
#endif
		call = 0; version = 0; goto end
	}
republish:	atomic { earlier = highest_sent; goto prepare }
end:	skip
}

#ifdef READER
/* Reads for ever, as one client, which never returns a version below its last one. */
active proctype reader() {
	byte version, minimum, last, seen_writers, vote_count;
	bit vote_epoch;

end_begin:	atomic { minimum = highest_saved }
read:	atomic {
		select_voter();
#ifdef WEAK_READ_IGNORES_RECORD_BELOW_PROMISE
		version = MAX(version, (record[m] < TOP(m) -> 0 : record[m]));
#else
		version = MAX(version, record[m]);
#endif
		count_vote();
		if
		:: vote_count < HONEST_VOTES -> goto read
		:: else -> vote_count = 0
		fi;
#ifdef WEAK_PROMISE_PASSES_AS_A_RECORD
		raise_to_any(sent_records | sent_promises, version);
#else
		raise_to_any(sent_records, version);
#endif
		assert(version >= minimum); /* freshness */
		if
		:: version > last ->
			assert(!HAS(seen_writers, version % WRITERS) || last % WRITERS == version % WRITERS); /* once */
			last = version; seen_writers = seen_writers | 1 << (version % WRITERS)
		:: else
		fi;
stop:		version = 0; minimum = 0; vote_count = 0; forget_voters();
		goto end_begin
	}
}
#endif

#if defined(HANDOFF) || defined(RESET)
/* The successor starts from the merged state of 2 honest members, and what only the third one held is lost. */
active proctype handoff() {
	byte first, second;
	atomic {
		if
		:: first = 0; second = 1
		:: first = 0; second = 2
		:: first = 1; second = 2
		fi;
#ifdef IDENTICAL
		/* Equal fences have one version, so the successor copies that of any writer. */
		select(cursor : 0 .. WRITERS - 1);
		salt[0] = cursor; salt[1] = cursor; salt[2] = cursor; cursor = 0;
#endif
		record[0] = MAX(record[first], record[second]);
		promise[0] = MAX(promise[first], promise[second]);
		fence[0] = MAX(fence[first], fence[second]);
#ifdef RESET
		/* The archive is a lower bound, so the reset may undo saved writes. */
		merged = 0; raise_to_any(sent_records, merged); record[0] = merged; merged = 0;
		promise[0] = 0; fence[0] = 0; saved = 0; highest_saved = 0;
#endif
#ifdef WEAK_HANDOFF_OMITS_PROMISES
		promise[0] = 0;
#endif
#ifdef WEAK_HANDOFF_OMITS_FENCES
		fence[0] = 0;
#endif
#ifdef WEAK_MERGE_REFUSES_RECORD_BELOW_PROMISE
		record[0] = (record[0] < TOP(0) -> 0 : record[0]);
#endif
		drop_covered();
		record[1] = record[0]; promise[1] = promise[0]; fence[1] = fence[0];
		record[2] = record[0]; promise[2] = promise[0]; fence[2] = fence[0];
		epoch = 1; first = 0; second = 0
	}
}
#endif

/*
 * Three writers share a name and its ballot. Each of the two keys is a register that keeps its
 * highest version, as handoff.pml shows: a read returns any sent version that is not below the one
 * that was stored when it began. A sent version may be stored at any later time, also after its
 * writer has failed, which covers repair and readers that write back.
 *
 * Checked: no record replaces a successful conditional write unless it is based on that write or a
 * later one. With AHEAD, no clock orders the writes: a write outranks every record sent before it
 * began, also if it is the last one and uses no ballot because its clock has reached the name.
 */
#define WRITERS 3
#define MAX_SEQUENCE 4
/* Exceeds the sum of the steps of the ballots that follow one stored version. */
#ifdef WEAK_NO_MINIMUM_STEP
#define MINIMUM_STEP 1
#else
#define MINIMUM_STEP 3
#endif

/* The sets of sent sequences. Sequence 0 is the initial version. */
byte sent_records = 1, sent_ballots = 1;
byte stored_record, stored_ballot, highest_record;
/* granted_ballots were acknowledged to one writer by a quorum, and saved_records reported as successful. */
byte granted_ballots, saved_records;
/* base[s] is the sequence on which the condition of record s held. */
byte base[8];

#define HAS(set, sequence) ((set >> (sequence)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* No sent record above s skips it. */
#define SKIPS(r, s) (r > s && HAS(sent_records, r) && base[r] < s)
#define IS_LOST(s) (HAS(saved_records, s) && (SKIPS(2, s) || SKIPS(3, s) || SKIPS(4, s)))

/* Raises result to any member of set. */
inline select_from(set, result) {
	if
	:: skip
	:: result < 1 && HAS(set, 1) -> result = 1
	:: result < 2 && HAS(set, 2) -> result = 2
	:: result < 3 && HAS(set, 3) -> result = 3
	:: result < 4 && HAS(set, 4) -> result = 4
	fi
}

inline read_key(set, stored, result) {
	result = stored;
	atomic { select_from(set, result) }
}

active [WRITERS] proctype writer() {
	byte record, ballot, sequence, earlier, first;
#ifdef AHEAD
	earlier = highest_record;
#endif
	read_key(sent_records, stored_record, record);
#if defined(AHEAD) || defined(UNCONDITIONAL)
	if
	:: atomic { _pid == 0 ->
#ifdef AHEAD
		assert(record + MINIMUM_STEP > earlier);
#else
		sequence = 1; sent_records = sent_records | 2; stored_record = MAX(stored_record, 1); saved_records = saved_records | 2;
#endif
		goto done }
	:: skip
	fi;
#endif
	read_key(sent_ballots, stored_ballot, ballot);
	atomic {
		sequence = MAX(record, ballot) + 1;
#ifndef AHEAD
		if
		:: sequence < MAX_SEQUENCE -> sequence++
		:: skip
		fi;
#endif
		ballot = 0;
		if
		:: sequence > MAX_SEQUENCE -> goto done
		:: else -> sent_ballots = sent_ballots | 1 << sequence
		fi
	}
#ifndef WEAK_SEND_BEFORE_BALLOT_IS_STORED
	/* Members acknowledge only the first record of a sequence, and none below a stored one. */
end_ballot:	atomic {
#if defined(AHEAD)
		/* An unconditional write also proceeds below a higher ballot. */
		true ->
#elif defined(WEAK_SHARED_BALLOT)
		sequence >= stored_ballot ->
#else
		sequence >= stored_ballot && !HAS(granted_ballots, sequence) ->
#endif
		stored_ballot = MAX(stored_ballot, sequence); granted_ballots = granted_ballots | 1 << sequence
	}
#endif
#if !defined(AHEAD) && !defined(WEAK_READ_BEFORE_BALLOT)
	first = record;
	read_key(sent_records, stored_record, record);
	/* The successor of the first version may be sent below a newer one. */
	atomic {
		if
#ifdef WEAK_SEND_BELOW_ANY_VERSION
		:: record > sequence -> record = first
#else
		:: record > sequence && sequence == first + 1 -> record = first
#endif
		:: skip
		fi;
		first = 0
	}
#endif
end_send:	atomic {
		record < sequence ->
		assert(sequence > earlier);
#if !defined(UNCONDITIONAL) && !defined(AHEAD)
		assert(!HAS(sent_records, sequence));
#endif
		base[sequence] = record; record = 0;
		sent_records = sent_records | 1 << sequence; highest_record = MAX(highest_record, sequence)
	}
#ifndef AHEAD
#ifndef WEAK_CHECK_BEFORE_RECORD_IS_STORED
	stored_record = MAX(stored_record, sequence);
#endif
#ifndef WEAK_NO_FINAL_CHECK
	read_key(sent_ballots, stored_ballot, ballot);
#endif
end_check:	atomic { ballot <= sequence -> stored_record = MAX(stored_record, sequence); saved_records = saved_records | 1 << sequence }
#endif
done:	skip
}

active proctype repair() {
end:	do
	:: atomic { sent_records > 1 -> select_from(sent_records, stored_record) }
	:: atomic { sent_ballots > 1 -> select_from(sent_ballots, stored_ballot) }
	:: d_step { saved_records != 0 -> assert(!IS_LOST(1) && !IS_LOST(2) && !IS_LOST(3)) }
	od
}

/*
 * Overlapping changes of an account, in a group of 4 members of which 1 is faulty. As in account.pml, the arrays hold the 3
 * honest members, and a quorum is 2 of them. Each client can stop at any step, and a control record that is not saved is
 * readable.
 *
 * Control record 1 is saved, and lists a laptop. One change adds a phone, and another revokes the laptop. Each takes the
 * sequence after the highest fence, and is a conditional write as in register.pml. A version is twice the sequence, plus
 * the index of the change, which stands for the hash. The phone signs under a control record that it reads.
 *
 * Checked: the two changes send no control records of one generation. Once the phone has signed, every later read finds a
 * control record of at least that generation, and every such record lists the phone.
 *
 * Members merge the control records that were sent. With MERGE_FENCES they also merge fences and promises, as a transfer
 * does. A merged fence hides a lower one of its sequence, so a change stores its promise between its fence and its record.
 */
#define HONEST_COUNT 3
#define HAS(set, index) (((set) >> (index)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define ADDITION 0
#define REVOCATION 1

byte controls[HONEST_COUNT] = 2, fences[HONEST_COUNT] = 2, promises[HONEST_COUNT];
/* The version of each change, once its fence, its promise or its record has left the client. */
byte fenced[2], promised[2], sent[2];
bool lists_phone[2], is_marked_saved;

inline merge_any(target, first, second) {
	if
	:: first > target -> target = first
	:: second > target -> target = second
	:: skip
	fi
}

inline select_voter() {
	if
	:: !HAS(voters, 0) -> m = 0
	:: !HAS(voters, 1) -> m = 1
	:: !HAS(voters, 2) -> m = 2
	fi;
	voters = voters | 1 << m;
#ifdef MERGE_FENCES
	merge_any(fences[m], fenced[0], fenced[1]);
	merge_any(promises[m], promised[0], promised[1]);
#endif
	merge_any(controls[m], sent[0], sent[1])
}
#define IS_QUORUM (voters == 3 || voters >= 5)
#define ASK_QUORUM(step) \
	do \
	:: atomic { !IS_QUORUM -> select_voter(); step; m = 0 } \
	:: atomic { IS_QUORUM -> voters = 0; break } \
	od
#define LISTS_PHONE(version) ((version) > 2 && lists_phone[(version) % 2])

inline accept_fence() {
	fences[m] = (MAX(fences[m], controls[m]) <= seen -> MAX(fences[m], own) : fences[m]);
	is_refused = is_refused || fences[m] != own || controls[m] > base || controls[m] / 2 >= own / 2 || promises[m] / 2 >= own / 2
}

proctype change(bit index) {
	byte m, voters, base, seen, own;
	bool is_refused;
	ASK_QUORUM(base = MAX(base, controls[m]); own = MAX(own, MAX(fences[m], controls[m])));
	own = 2 * (own / 2 + 1) + index;
	/* The conditional write reads the highest version again. */
	ASK_QUORUM(seen = MAX(seen, MAX(fences[m], controls[m])));
end_superseded:
#ifdef WEAK_FENCE_ABOVE_EQUAL_SEQUENCE
	atomic { seen < own -> fenced[index] = own }
#else
	atomic { seen / 2 < own / 2 -> fenced[index] = own }
#endif
	ASK_QUORUM(accept_fence());
#ifndef WEAK_NO_PROMISE
end_fence_contested:
	atomic { !is_refused -> promised[index] = own }
	ASK_QUORUM(promises[m] = MAX(promises[m], own); is_refused = is_refused || fences[m] > own);
#endif
end_contested:
	atomic {
		!is_refused -> lists_phone[index] = index == ADDITION || LISTS_PHONE(base); sent[index] = own; base = 0; seen = 0;
		assert(sent[0] / 2 != sent[1] / 2)
	}
	ASK_QUORUM(controls[m] = MAX(controls[m], own); is_refused = is_refused || fences[m] > own);
#ifdef WEAK_MARK_CONTESTED_RECORD
	is_marked_saved = is_marked_saved || index == ADDITION
#else
	is_marked_saved = is_marked_saved || index == ADDITION && !is_refused
#endif
}

init {
	atomic { run change(ADDITION); run change(REVOCATION) }
}

active proctype phone() {
	byte m, voters, control, found;
	bool is_contested;
end_unlisted:
	if
	:: atomic { LISTS_PHONE(sent[0]) -> control = sent[0] }
	:: atomic { LISTS_PHONE(sent[1]) -> control = sent[1] }
	fi;
#ifndef WEAK_SIGN_UNDER_UNSAVED_CONTROL
	if
	:: is_marked_saved && control == sent[ADDITION]
	:: ASK_QUORUM(controls[m] = MAX(controls[m], control); is_contested = is_contested || fences[m] > control)
	fi;
#endif
#ifndef WEAK_IGNORE_HIGHER_FENCE
end_pending:
	!is_contested;
#endif
	ASK_QUORUM(found = MAX(found, controls[m]));
	assert(found >= control && LISTS_PHONE(found))
}

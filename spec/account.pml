/*
 * One name of an account, in a group of 4 members of which 1 is faulty. As in inbox.pml, the arrays hold the 3 honest
 * members, a quorum is 2 of them, and a member may merge anything that was ever signed before it votes.
 *
 * Control record 1 revokes a laptop, which signs the highest sequence of its generation. A phone writes with the
 * certificate of the old generation, and with that of the new one if that fails. A reader makes two independent reads.
 *
 * Checked, for calls that begin after the revocation is saved: no read returns the laptop's record, no write of the laptop
 * is saved, and a saved write of the phone is what later reads return.
 *
 * With DELETION, the root key then deletes the account, and members drop the name. A read may still return the phone's
 * record or the deletion. account_change.pml has overlapping changes and unsaved control records.
 */
#define HONEST_COUNT 3
#define HAS(set, index) (((set) >> (index)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define OLD_PHONE 1
#ifdef WEAK_ORDER_WITHOUT_GENERATION
#define NEW_PHONE 2
#define LAPTOP 3
#else
#define LAPTOP 2
#define NEW_PHONE 3
#endif

byte controls[HONEST_COUNT], versions[HONEST_COUNT];
byte signed_control, signed_versions;
bool is_revocation_saved, is_phone_saved;
#define DELETED 4
#ifdef WEAK_DROPPED_NAME_IS_ABSENT
#define VOTE (versions[m] == DELETED -> 0 : versions[m])
#else
#define VOTE versions[m]
#endif

inline merge_signed(target) {
	if
	:: HAS(signed_versions, 1) -> target = MAX(target, 1)
	:: HAS(signed_versions, 2) -> target = MAX(target, 2)
	:: HAS(signed_versions, 3) -> target = MAX(target, 3)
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
	if
	:: controls[m] = MAX(controls[m], signed_control)
	:: skip
	fi;
	merge_signed(versions[m])
}
#define IS_QUORUM (voters == 3 || voters >= 5)
#define ASK_QUORUM(step) \
	do \
	:: atomic { !IS_QUORUM -> select_voter(); step; m = 0 } \
	:: atomic { IS_QUORUM -> voters = 0; break } \
	od

#if defined(WEAK_REFUSE_ONLY_THE_REVOKED_DEVICE)
#define IS_REFUSED(version) (controls[m] == 1 && version == LAPTOP)
#elif defined(WEAK_ACKNOWLEDGE_A_STORED_RECORD)
#define IS_REFUSED(version) (controls[m] == 1 && version != NEW_PHONE && versions[m] < version)
#else
#define IS_REFUSED(version) (controls[m] == 1 && version != NEW_PHONE)
#endif

inline write(version) {
	atomic { signed_versions = signed_versions | 1 << version; is_refused = false }
	ASK_QUORUM(is_refused = is_refused || IS_REFUSED(version); versions[m] = (IS_REFUSED(version) -> versions[m] : MAX(versions[m], version)))
}

active proctype root() {
	byte m, voters;
	signed_control = 1;
	ASK_QUORUM(controls[m] = 1);
	is_revocation_saved = true
}

active proctype laptop() {
	byte m, voters;
	bool is_late, is_refused;
	is_late = is_revocation_saved;
	write(LAPTOP);
	assert(!is_late || is_refused)
}

active proctype phone() {
	byte m, voters;
	bool is_refused;
	is_revocation_saved;
	write(OLD_PHONE);
	if
	:: is_refused -> write(NEW_PHONE)
	:: else
	fi;
	is_phone_saved = true
}

#ifdef DELETION
active proctype deleter() {
	byte m, voters;
	is_phone_saved;
	ASK_QUORUM(versions[m] = DELETED)
}
#endif

active proctype reader() {
	byte m, voters, version, control;
	bool is_late, is_after_phone;
#ifdef WEAK_CACHED_CONTROL
	ASK_QUORUM(control = MAX(control, controls[m]));
#endif
	atomic { is_late = is_revocation_saved; is_after_phone = is_phone_saved }
#if defined(WEAK_ONLY_MEMBERS_CHECK_THE_SIGNER)
	ASK_QUORUM(version = MAX(version, (controls[m] == 1 && versions[m] == LAPTOP -> 0 : versions[m])));
#elif defined(WEAK_CACHED_CONTROL)
	ASK_QUORUM(version = MAX(version, versions[m]));
#else
	/* An early read of the control record is the worst case. */
	ASK_QUORUM(control = MAX(control, controls[m]));
	ASK_QUORUM(version = MAX(version, VOTE));
#endif
	/* The faulty member attaches any record that is not older. */
	merge_signed(version);
	assert(!is_after_phone || version == OLD_PHONE || version == NEW_PHONE || version == DELETED);
	assert(!is_late || version != LAPTOP || control == 1)
}

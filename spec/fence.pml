/*
 * The write fence, in a group of four with one colluder, beside two supervisors and one reset that seals no member.
 *
 * A member acknowledges writes only while it holds a lease. It is interrupted when it holds none: it has restarted, is
 * a newcomer, or has not renewed for LEASE. A lease runs from the moment at which its request was sent. It needs the
 * grant of one supervisor, or of f + 1 members that hold one, of which the requester may be one. Each grant names the
 * granter's last reset. Grants may be lost or delayed for any time, and the colluder grants every request.
 *
 * The loader opens the range WAIT after the last supervisor has stored the reset. A supervisor can lose its store at
 * any time. It then grants nothing until it has the list of another supervisor that grants, of the operator, or of an
 * honest member of each group that holds a lease. The group of a second range renews its own leases, and learns the reset
 * at any time or never.
 *
 * With CHANGING_LIST, the operator adds and removes the second supervisor at any time. An added one starts with an
 * empty store. Members accept the grants of any that has ever been listed. The loader waits for those that the first
 * supervisor lists as it stores the reset.
 *
 * Assumed, and each dropped by a variant whose name starts with WITHOUT:
 *  - The members are gone: no request that is sent during the wait is granted by f + 1 members.
 *  - A paused member has a clock that goes on.
 *  - The operator confirms only a list with every reset that was published, and no lost store passes for the current one.
 *  - A loader that still waits, and so repeats its request, reaches a supervisor in the minutes for which that relearns.
 *  - A supervisor that the operator removes is stopped.
 *  - The first supervisor, or the operator's network file, lists an added one by the time that has relearned.
 *
 * Checked: once the range is open, no quorum of the old group acknowledges a write.
 */
#define HONEST_COUNT 3
#define QUORUM 3
#define LEASE 2

#ifdef WEAK_F_GRANTS
#define MIN_GRANTS 1
#else
#define MIN_GRANTS 2
#endif
#ifdef WEAK_SHORT_WAIT
/* The members run between two probes of the command, are granted a lease, and are cut off again. */
#define WAIT (LEASE - 1)
#else
#define WAIT LEASE
#endif
#ifdef WEAK_ONE_SUPERVISOR
#define is_published has_stored[0]
#else
#define is_published (has_stored[0] && (has_stored[1] || !is_awaited))
#endif

mtype = { publishing, waiting, open };
mtype phase = publishing;
byte waited;

/* has_reset is what a supervisor holds now, and has_stored what it has told the loader. */
bool has_reset[2], has_stored[2], is_relearning[2];

bool other_group_has_reset;

/* These describe the second supervisor. is_awaited is what the loader believes. */
bool is_listed = true, is_running = true, is_awaited = true;

/* lease and request_lease are the remaining times of the lease and of the one that the pending request would give. */
byte lease[HONEST_COUNT], request_lease[HONEST_COUNT];
/* A member that has the reset is sealed. It can hold a lease for the new group. */
bool is_sealed[HONEST_COUNT], is_pending[HONEST_COUNT], was_sent_in_wait[HONEST_COUNT];
/* The grants that are on their way. One honest member suffices beside the colluder. */
bool has_supervisor_grant[HONEST_COUNT], has_member_grant[HONEST_COUNT];

#define may_acknowledge(member) (lease[member] > 0 && !is_sealed[member])
#define acknowledgement_count (1 + may_acknowledge(0) + may_acknowledge(1) + may_acknowledge(2))
#define grant_count (1 + (has_member_grant[_pid] || lease[_pid] > 0))
#ifdef WEAK_NO_RESET_NUMBER
#define is_usable(granter_has_reset) true
#else
#define is_usable(granter_has_reset) (!(granter_has_reset) || is_sealed[_pid])
#endif
#ifdef WEAK_INTERRUPTED_MEMBER_GRANTS
#define grants(member) is_usable(is_sealed[member])
#else
#define grants(member) (lease[member] > 0 && is_usable(is_sealed[member]))
#endif
#ifdef WITHOUT_MEMBERS_GONE
#define is_gone false
#else
#define is_gone (was_sent_in_wait[_pid] && !is_sealed[_pid])
#endif

inline end_request() {
	is_pending[_pid] = false; was_sent_in_wait[_pid] = false; request_lease[_pid] = 0
#ifndef WEAK_REPLAYED_GRANT
	; has_supervisor_grant[_pid] = false; has_member_grant[_pid] = false
#endif
}

active [HONEST_COUNT] proctype run_member() {
end:	do
	:: d_step { end_request(); is_pending[_pid] = true; request_lease[_pid] = LEASE; was_sent_in_wait[_pid] = (phase == waiting) }
	:: d_step { is_pending[_pid] && (!is_relearning[0] && is_usable(has_reset[0]) || is_running && !is_relearning[1] && is_usable(has_reset[1])) ->
		has_supervisor_grant[_pid] = true }
	:: d_step { is_pending[_pid] && (grants((_pid + 1) % HONEST_COUNT) || grants((_pid + 2) % HONEST_COUNT)) ->
		has_member_grant[_pid] = true }
	:: d_step { is_pending[_pid] && (has_supervisor_grant[_pid] || grant_count >= MIN_GRANTS && !is_gone) ->
#ifdef WEAK_LEASE_FROM_THE_GRANT
		lease[_pid] = LEASE;
#else
		lease[_pid] = (request_lease[_pid] > lease[_pid] -> request_lease[_pid] : lease[_pid]);
#endif
		end_request() }
	/* The member restarts, or a newcomer takes its slot. */
	:: d_step { end_request();
#ifdef WEAK_NEWCOMER_HAS_A_LEASE
		lease[_pid] = LEASE
#else
		lease[_pid] = 0
#endif
	}
	:: d_step { _pid == 0 && (has_stored[0] || has_stored[1]) -> is_sealed[_pid] = true }
	od
}

#define self (_pid - HONEST_COUNT)
#ifdef WEAK_UNCONFIRMED_RELEARNING
/* The supervisor only waits. */
#define confirms(member) true
#else
#define confirms(member) (lease[member] > 0)
#endif
#ifdef WITHOUT_REPEATED_REQUEST
#define is_informed_by_loader false
#else
#define is_informed_by_loader (phase != open && (has_stored[0] || has_stored[1]))
#endif

inline end_relearning(learns_reset) {
	is_relearning[self] = false; has_reset[self] = has_reset[self] || (learns_reset) || is_informed_by_loader
}

active [2] proctype run_supervisor() {
end:	do
	:: d_step { self == 0 || is_running -> has_reset[self] = true; has_stored[self] = true;
#if defined(CHANGING_LIST) && !defined(WITHOUT_NEWEST_LIST)
		is_awaited = (self == 0 && phase == publishing -> is_listed : is_awaited)
#endif
	}
#ifdef CHANGING_LIST
	:: d_step { self == 1 && is_listed -> is_listed = false; is_awaited = false;
#ifndef WITHOUT_STOPPED_SUPERVISOR
		is_running = false
#endif
	}
	:: d_step { self == 1 && !is_listed -> is_listed = true; is_running = true; has_reset[1] = false;
#ifndef WEAK_ADDED_SUPERVISOR_GRANTS
		is_relearning[1] = true
#endif
	}
#endif
	:: d_step { has_reset[self] = false;
#ifndef WEAK_NO_RELEARNING
		is_relearning[self] = true
#endif
	}
#ifndef WITHOUT_NEWEST_FILE
	:: d_step { is_relearning[self] -> end_relearning(has_stored[0] || has_stored[1]) }
#else
	:: d_step { is_relearning[self] -> end_relearning(false) }
#endif
	:: d_step { is_relearning[self] && !is_relearning[1 - self] && is_running -> end_relearning(has_reset[1 - self]) }
	/* Members 1 and 2 are alike, and only member 0 is ever sealed. */
	:: d_step { is_relearning[self] && confirms(0) -> end_relearning(is_sealed[0] || other_group_has_reset) }
	:: d_step { is_relearning[self] && confirms(1) -> end_relearning(other_group_has_reset) }
#ifdef WEAK_ONE_GROUP_CONFIRMS
	:: d_step { is_relearning[self] -> end_relearning(other_group_has_reset) }
#endif
	od
}

active proctype run_loader_and_clock() {
	byte member;
end:	do
	:: d_step { phase == publishing && is_published -> phase = waiting }
	:: d_step { has_stored[0] || has_stored[1] -> other_group_has_reset = true }
	:: d_step { phase == waiting && waited >= WAIT -> phase = open }
	:: d_step {
#ifndef WITHOUT_RUNNING_CLOCKS
		for (member : 0 .. HONEST_COUNT - 1) {
			lease[member] = lease[member] - (lease[member] > 0);
			request_lease[member] = request_lease[member] - (request_lease[member] > 0)
		}
#endif
		member = 0; waited = waited + (phase == waiting && waited < WAIT)
	}
	:: assert(phase != open || acknowledgement_count < QUORUM)
	od
}

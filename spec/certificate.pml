/*
 * Certified reads of one key across a handoff, in groups of four (quorum 3). Epoch 0 has the honest
 * peers 0 to 2 and a colluder, who signs and acknowledges everything. In epoch 1, peer 3 replaces
 * either peer 2 or the colluder, who can then still sign under the header of epoch 0. Epoch 1 may
 * have a lifetime of zero. Each lower bound of the time is exact, which is the worst case.
 *
 * Checked: once the write is saved, no reader accepts a certificate whose root lacks it, even if
 * its own clocks have stopped.
 */
#define LIFETIME 2
#define END_OF_TIME 4
#define COLLUDER 4
#define AT(epoch, peer) ((epoch) * 4 + (peer))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

byte index, now, replaced, lifetime[2];
/* Sets of honest peers. */
byte holders, joint, frozen, retired, readable[2], acknowledged[2];
/* The deadline of the write, and the highest expiry time signed for a root without it. */
byte deadline[8], signed_expiry[8];
byte saved_at = 255, reader_latest;

#define IS_READABLE(epoch, peer) (readable[epoch] >> (peer) & 1)
#define HAS_QUORUM(epoch, set) (COUNT(set) + ((epoch) == 0 || replaced != COLLUDER) >= 3)

#ifdef WEAK_SHORT_COMMIT_WAIT
#define COMMIT_WAIT(epoch) (LIFETIME - 1)
#elif defined WEAK_NO_INHERITANCE
#define COMMIT_WAIT(epoch) lifetime[epoch]
#else
#define COMMIT_WAIT(epoch) LIFETIME
#endif

/* In epoch 0, a member ignores what it has only fetched for the handoff. */
#ifdef WEAK_OMITTED_JOINT_WRITE
#define REQUIRERS(epoch) ((epoch) == 0 -> acknowledged[0] : holders)
#else
#define REQUIRERS(epoch) ((epoch) == 0 -> acknowledged[0] | joint : holders)
#endif

#ifdef WEAK_MOVING_DEADLINE
#define MAX_EXPIRY(epoch, peer) (now + lifetime[epoch])
#else
#define MAX_EXPIRY(epoch, peer) (REQUIRERS(epoch) >> (peer) & 1 -> deadline[AT(epoch, peer)] : now + lifetime[epoch])
#endif

#ifdef WEAK_SIGN_AFTER_RETIREMENT
#define MAY_SIGN(epoch, peer) (IS_READABLE(epoch, peer) || (epoch) == 0 && (peer) < 3)
#else
#define MAY_SIGN(epoch, peer) IS_READABLE(epoch, peer)
#endif

#ifdef WEAK_ONE_HONEST_SIGNER
#define HONEST_SIGNERS 1
#else
#define HONEST_SIGNERS 2
#endif

/*
 * The witnesses are a group of four. Those that collude or have paused with the reader confirm whatever
 * its own bounds accept, and the replies of the others are lost. Any further witness has a running clock.
 */
#ifdef WEAK_NO_WITNESSES
#define CONFIRMATIONS 0
#elif defined WEAK_FEW_WITNESSES
#define CONFIRMATIONS 1
#else
#define CONFIRMATIONS 2
#endif
#ifdef WEAK_EXTRA_PAUSED_WITNESS
#define WRONG_WITNESSES 2
#else
#define WRONG_WITNESSES 1
#endif
#define CHECKED_TIME (CONFIRMATIONS > WRONG_WITNESSES -> now : reader_latest)

#define IS_VALID(epoch, peer) (signed_expiry[AT(epoch, peer)] > CHECKED_TIME)
#define IS_ACCEPTED(epoch) (IS_VALID(epoch, 0) + IS_VALID(epoch, 1) + IS_VALID(epoch, 2) + IS_VALID(epoch, 3) >= HONEST_SIGNERS)

inline store_write(peer) {
	if
	:: holders >> peer & 1
	:: else ->
		holders = holders | 1 << peer;
		deadline[AT(0, peer)] = (IS_READABLE(0, peer) -> now + lifetime[0] : 0);
#ifdef WEAK_DEADLINE_FROM_A_MERGE
		deadline[AT(1, peer)] = now + lifetime[1]
#else
		deadline[AT(1, peer)] = (IS_READABLE(1, peer) -> now + lifetime[1] : 0)
#endif
	fi
}

inline acknowledge_write(epoch, peer) {
	store_write(peer);
	acknowledged[epoch] = acknowledged[epoch] | 1 << peer;
	saved_at = (saved_at == 255 && HAS_QUORUM(epoch, acknowledged[epoch]) -> now + COMMIT_WAIT(epoch) : saved_at)
}

/* A faulty collector obtains every signature as soon as the rule allows it. */
inline collect_signatures() {
	for (index : 0 .. 7) {
		signed_expiry[index] = (MAY_SIGN(index / 4, index % 4) && MAX_EXPIRY(index / 4, index % 4) > signed_expiry[index] ->
			MAX_EXPIRY(index / 4, index % 4) : signed_expiry[index])
	}
	index = 0
}

proctype member(byte self) {
end:	do
	:: d_step { IS_READABLE(0, self) && !frozen -> acknowledge_write(0, self) }
	:: d_step { IS_READABLE(1, self) && HAS_QUORUM(0, retired) -> acknowledge_write(1, self) }
	:: d_step { IS_READABLE(0, self) && frozen && self != replaced ->
		store_write(self);
		joint = joint | 1 << self;
		saved_at = (saved_at == 255 && HAS_QUORUM(1, joint) -> now + COMMIT_WAIT(0) : saved_at)
	}
	/* handoff.pml shows that a ready member holds each write that a quorum has acknowledged. */
	:: d_step { frozen && self != replaced ->
		if
		:: HAS_QUORUM(0, acknowledged[0]) -> store_write(self)
		:: else
		fi;
		readable[1] = readable[1] | 1 << self;
		collect_signatures()
	}
	:: d_step { IS_READABLE(0, self) && HAS_QUORUM(1, readable[1]) ->
		readable[0] = readable[0] & ~(1 << self);
		retired = retired | 1 << self
	}
	od
}

init {
	atomic {
		readable[0] = 7;
		lifetime[0] = LIFETIME;
		if :: lifetime[1] = LIFETIME :: lifetime[1] = 0 fi;
		if :: replaced = 2 :: replaced = COLLUDER fi;
		collect_signatures();
		run member(0); run member(1); run member(2); run member(3)
	}
end:	do
	:: d_step { now < END_OF_TIME -> now++; reader_latest++; collect_signatures() }
#if CONFIRMATIONS <= WRONG_WITNESSES
	:: d_step { now < END_OF_TIME -> now++ }
#endif
	:: frozen = 7
	:: d_step { now >= saved_at -> assert(!IS_ACCEPTED(0) && !IS_ACCEPTED(1)) }
	od
}

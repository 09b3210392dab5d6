/*
 * Freshness of a read through shared rounds, in a group of four with one colluder and a quorum of three. All entries and
 * leaders are faulty: they ask any member about any challenge that they know, for any key, keep every tag, and deliver any
 * of them at any time. So holds, relays, hedges, accusations and second rounds need no model. A writer replaces the old version at any time.
 *
 * The client makes two reads of one key, with three delegations in all. The votes of a read add up, and any Get calls share it.
 * Only votes for the old version can make an answer stale, so the model keeps only those.
 *
 * Checked: no Get that began after the write was saved returns the old version.
 */
#define QUORUM 3
#define CHALLENGE_COUNT 3

#define bit(set, index) (((set) >> (index)) & 1)
/* The colluder acknowledges every write, and votes for the old version. */
#define count_votes(set) (1 + bit(set, 0) + bit(set, 1) + bit(set, 2))
#define is_saved (count_votes(holders) >= QUORUM)

/* Sets of honest members. old_tags holds, for each challenge, those whose tag passes for a vote for the old version. */
byte holders, counted, old_tags[CHALLENGE_COUNT];
/* Sets of challenges: those that have left the client, those whose secret has, and those that the running read accepts. */
byte sent, disclosed, accepted;
byte challenge_count, read_count;
bool is_reading, has_get_after_save;

#ifdef WEAK_PREDICTABLE_CHALLENGE
#define is_known(challenge) true
#else
#define is_known(challenge) bit(sent, challenge)
#endif

#if defined(WEAK_CACHED_VOTE) || defined(WEAK_TAG_OMITS_VOTE) || defined(WEAK_TAG_COVERS_ABBREVIATION)
/* The member tags a vote from before the write, a vote that the leader then replaces by its own, or one on another key with the same start. */
#define passes_for_old(member) true
#else
#define passes_for_old(member) !bit(holders, member)
#endif

inline answer_round(challenge) {
	d_step { is_known(challenge) && passes_for_old(_pid); old_tags[challenge] = old_tags[challenge] | (1 << _pid) }
}

active [3] proctype run_member() {
end:	do
	:: d_step { holders = holders | (1 << _pid) }
	:: answer_round(0)
	:: answer_round(1)
	:: answer_round(2)
	od
}

inline count_result(challenge) {
	d_step {
		bit(accepted, challenge);
		/* Whoever has the secret can compute every tag. */
		counted = counted | (bit(disclosed, challenge) -> 7 : old_tags[challenge])
	}
}

inline disclose(challenge) {
#ifdef WEAK_DISCLOSURE_DURING_READ
	d_step { bit(sent, challenge); disclosed = disclosed | (1 << challenge) }
#else
	d_step { bit(sent & ~accepted, challenge); disclosed = disclosed | (1 << challenge) }
#endif
}

#ifdef WEAK_JOIN_AFTER_SEND
#define may_join true
#elif defined(WEAK_JOIN_BEFORE_RETRY)
#define may_join (accepted == 0 || counted != 0)
#else
#define may_join (accepted == 0)
#endif

#ifdef WEAK_SLOT_COUNTS_TWICE
#define has_quorum (count_votes(counted) + 1 >= QUORUM)
#else
#define has_quorum (count_votes(counted) >= QUORUM)
#endif

active proctype run_client() {
end:	do
	:: d_step { !is_reading && read_count < 2; is_reading = true; read_count++; has_get_after_save = is_saved }
	:: d_step { is_reading && may_join; has_get_after_save = has_get_after_save || is_saved }
	:: d_step {
		is_reading && challenge_count < CHALLENGE_COUNT;
		sent = sent | (1 << challenge_count); accepted = accepted | (1 << challenge_count); challenge_count++
	}
#ifdef WEAK_REUSED_CHALLENGE
	:: d_step { is_reading; accepted = accepted | sent & ~disclosed }
#endif
	:: count_result(0)
	:: count_result(1)
	:: count_result(2)
	:: disclose(0)
	:: disclose(1)
	:: disclose(2)
	:: d_step { is_reading && has_quorum; assert(!has_get_after_save) }
	:: d_step { is_reading; is_reading = false; accepted = 0; counted = 0; has_get_after_save = false }
	od
}

/* A design that is not built: what forgetting a tombstone would need. See journal/tombstones.md.
 *
 * Three honest members and one colluder hold one key. Its VALUE was saved, and then its TOMBSTONE.
 * Both sequence numbers are below an agreed floor, under which members forget tombstones.
 * The colluder still has the signed VALUE, and votes for it. No read may return it. */

#define ABSENT 0
#define VALUE 1
#define TOMBSTONE 2

byte stored[3] = { TOMBSTONE, TOMBSTONE, VALUE };

/* A vote for "absent" carries the floor, and counts for no version below it. */
#ifdef WEAK_VOTE_WITHOUT_FLOOR
#define allows_value(m) (stored[m] <= VALUE)
#else
#define allows_value(m) (stored[m] == VALUE)
#endif

/* A member forgets only what is in a checkpoint that every voter has applied. */
bool has_checkpoint[3];
#ifdef WEAK_FORGET_BY_AGE
#define may_forget (stored[_pid] != VALUE)
#else
#define may_forget (has_checkpoint[0] && has_checkpoint[1] && has_checkpoint[2])
#endif

/* A new member needs old live records, so it cannot refuse all below the floor. Without a checkpoint,
 * as in a recovery, it takes one only from f + 1 sources, of which the colluder is one. */
#ifdef WEAK_MERGE_TAKES_THE_UNION
#define merge_with_colluder(source) (stored[source] == TOMBSTONE -> TOMBSTONE : VALUE)
#else
#define merge_with_colluder(source) stored[source]
#endif

active [3] proctype Member() {
	do
	:: atomic { !has_checkpoint[_pid] -> has_checkpoint[_pid] = true; stored[_pid] = TOMBSTONE }
	:: atomic { may_forget && stored[_pid] == TOMBSTONE -> stored[_pid] = ABSENT }
	/* Anti-entropy fetches what f + 1 members hold. */
	:: atomic { stored[_pid] == ABSENT && stored[(_pid + 1) % 3] == VALUE -> stored[_pid] = VALUE }
	/* A new peer takes this slot. */
	:: atomic { may_forget -> stored[_pid] = merge_with_colluder((_pid + 1) % 3) }
#ifdef WEAK_WRITE_BELOW_FLOOR
	:: atomic { stored[_pid] == ABSENT -> stored[_pid] = VALUE }
#endif
	:: assert(allows_value(0) + allows_value(1) + allows_value(2) < 2)
	od
}

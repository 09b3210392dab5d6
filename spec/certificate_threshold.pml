/*
 * The number of signers of a certificate under the header of an earlier configuration, for all sizes
 * up to 10. The reader knows the size of the header, but only the fault limit of the certified
 * configuration. Colluders of the header sign everything. Each honest member either signs a root that
 * lacks a write, or has acknowledged that write, or has promised to a recovery, which needs a majority.
 *
 * Checked: no certificate exists beside a saved write or a proven recovery, with as many colluders as the header
 * tolerates. They may have left the group, so the lower fault limit of a recovery does not bound them.
 */
#define GROUP_SIZE 10
#define QUORUM(size) (2 * (size) / 3 + 1)
#define FAULT_LIMIT(size) ((size) - QUORUM(size))
#define MAJORITY(size) ((size) / 2 + 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define LARGEST_SIZE MIN(3 * FAULT_LIMIT(size) + 3, GROUP_SIZE)

#ifdef WEAK_ONLY_WRITES_INTERSECT
#define THRESHOLD MAX(QUORUM(header_size), FAULT_LIMIT(header_size) + FAULT_LIMIT(size) + 1)
#elif defined WEAK_SMALLEST_SIZE
#define THRESHOLD QUORUM(MAX(header_size, 3 * FAULT_LIMIT(size) + 1))
#elif defined WEAK_NO_HEADER_QUORUM
#define THRESHOLD QUORUM(LARGEST_SIZE)
#elif defined WEAK_FORMER_COLLUDERS
#define THRESHOLD QUORUM(MAX(header_size, LARGEST_SIZE))
#else
#define THRESHOLD MAX(QUORUM(MAX(header_size, LARGEST_SIZE)), FAULT_LIMIT(header_size) + (LARGEST_SIZE + 1) / 2)
#endif

byte header_size, size, colluder_count;
/* Members that have acknowledged or promised, colluders included, and honest members that have signed. */
byte voter_count, signer_count;

#define IS_CERTIFIED (MIN(signer_count + colluder_count, header_size) >= THRESHOLD)

active proctype group() {
	select (header_size : 1 .. GROUP_SIZE);
	select (size : 1 .. GROUP_SIZE);
	select (colluder_count : 0 .. FAULT_LIMIT(header_size));
end:	do
	:: d_step { voter_count + signer_count < size -> voter_count++ }
	:: d_step { voter_count + signer_count < size -> signer_count++ }
	:: d_step {
		IS_CERTIFIED ->
		assert(voter_count < QUORUM(size));
#if defined WEAK_ONLY_WRITES_INTERSECT || defined WEAK_SMALLEST_SIZE || defined WEAK_NO_HEADER_QUORUM
		/* These fail even if the header has no more colluders than the recovery tolerates. */
		assert(voter_count < MAJORITY(size) || colluder_count > voter_count - FAULT_LIMIT(size) - 1)
#else
		assert(voter_count < MAJORITY(size))
#endif
	}
	od
}

# An independent test of resets, recoveries, handoffs and copies

The tester was a model that had written none of the code. It read each change since f3dd496c against the promise behind it, and then staged a fault at the weakest step.
No run lost a saved write or returned a stale answer, except the one that permitted a rollback.

Runs with real processes used unmodified daemons on three cores and tmpfs, groups of 16 unless stated, and packet filters in a network namespace. One client wrote and another read,
and a third, new one read every name at the end. A checker of its own tested each history for stale and unwritten values, and had to reject a corrupted copy of it.

## What broke

### One proposer could turn a handoff into a recovery

A proposal postponed all other proposers by the time for the hints that it *claimed*. The limit on hints had grown from 96 to 512, and the proposers started further apart. The emulated colluder
claimed none, so no test showed it. A group with 11 vacancies reports a stall after 5 s, and a recovery tolerates 11 colluders instead of 21.

| Simulated: 12 of 64 have crashed, and the stores differ; two seeds | f3dd496c | 451ae7bc | After 39c45f70 |
|---|---|---|---|
| The first two proposers crash at the freeze | 3.8 to 4.0 s | A recovery, 13.3 to 13.8 s | 4.5 s |
| The first proposer claims the most hints | 6.8 s | A recovery, 10.5 s | 3.3 s |

`TestFaultyProposersCauseNoRecoveryOfADepletedGroup` covers it. My first attempt showed nothing, because I took the list of members for one in the order of slots, and crashed the wrong ones.

### The survey of a reset missed running survivors

Six members ran, and the command counted four or five: it reached some only through the supervisor, which was the last of five relays, and the poll ended before its turn. The command then refused `--members-gone`, and
suggested a rollback or a discard. With those flags its later steps found all six, so nothing was lost. After f2d45fa0 the run needs no further flag.

### Programs of idle priority slow the copies of a group without slack

Since 8dbfa510, a saturated processor limits even urgent copies to 100 records a second, and work at nice 19 counts as saturation. Three newcomers were copying 40,000 entries when seven other members crashed.
That leaves the fewest complete members with which a recovered group can read, or finish its copies.

| Real processes, one run each | Before 8dbfa510 | After |
|---|---|---|
| Time until all newcomers are complete | 40 s | Four of ten were not after 190 s |
| Last failed read | 8 s | 7 s |

The remedy is not to pace a member whose group has no slack. This test did not cover that change.

**Open:** in that run, one newcomer's copy made no progress for the last 90 s, while the group served. Two more runs had one such pause, of about 16 s, in which the newcomer kept sending requests for records.
My guess, which I did not confirm: members that promised before their own copies ended lack most records, answer fastest, and so are preferred as suppliers.

### Tests that had become weaker

| Test | Defect | Now |
|---|---|---|
| `TestHandoffOfManyPartialUpdatesSendsLittleTwice` | Its four seeds passed without the fix; the bug first showed on the sixth | A bound of 2.7 instead of 3 |
| Two tests of silent collectors and unavailable records | Their limits were multiples of a constant of the product, and doubled with it | Fixed limits. Eight silent proposers take 26 s, so that limit is 30 s, and the former 20 s for an urgent handoff |

## What held

| Change | Fault | Result |
|---|---|---|
| The cap on headers | An archive of 1,048,676 tombstones, in a group of 4 | New names fail at once with `quota`. Deletions, revocations and conditional puts of existing names work, and so do blobs, inboxes, and the revocation of a device. An export (47 s) and a reset from two survivors (329 s) keep every entry. A member has about 190 MB resident |
| A handoff between two supervisors | The named one dies, and then 6 or 7 members as they decide on the next; five rounds | Twice the range waited for the first, and served within 7 s of its return. Three times the second recovered it alone |
| Early orders, shorter merges, late members | 31 rounds of crashes, pauses or partitions, each with a second fault at a step of the recovery or handoff; three supervisors | 19,060 operations without a violation. The range served within 16 s of the last fault, and no former member kept its slot |
| The split of `group` | All daemons of fa62737 are killed as a member freezes, promises or is ready, and restart with this build; four runs | Identities and records are kept. One range had no quorum and needed `ring recover`, as the changelog says |
| Members behind the supervisor | Three of six survivors hold the latest writes, and only the supervisor reaches them | No write is lost, also with `--accept-rollback` or `--discard-records` |
| Sampling as a race | A lone supervisor; 5% of the addresses have 1, 8 or 50 identities each; 200 lists, simulated | They get 4.95 to 5.07% of the candidates |

`--members-faulty` does what it says. Five honest members, whose datagrams over 260 bytes were lost, held the only copies of 120 writes. Without the flag the command kept waiting, and with it the checker found 117 stale names.
The manual had said that such members collude, and now asks the operator to rule out their links.

`group_recovery` never recovers with 130 peers on seeds 2 and 3. Its target is then the last range, which waits for the stopped supervisor: a known issue.

## Not tested

Groups of 64 as real processes, colluders outside the simulator, power cuts, members behind NAT, and splits or merges of a range at its cap. A revocation of a name that was never written fails at the cap, like any new name.

# Ballots made deletions fail in a nearly full range

**Found by** a model tester of clients, on real processes. At 99% of the cap, 12 of 24 plain deletions of a device with a fast clock timed out, and so did 55 of 128 writes with `If-Match`. At the cap, the latter got 429. 770dcd6 saved them all.

**Cause.** The first ballot of a name is a new key, and so needed up to 24 bits of work or was refused, although its write added no bytes.

**Fix.** A member counts a new key with the form of a ballot for nothing. It cannot check that the name exists, because that is in another range, so these keys have a rate of their own: 2,048 at once, and then one in 10 s.
A model tester read that my first version still charged them to the rate of the other keys, which the test covers too. To go without the ballot sooner would have lost updates.

**Test.** `TestFullRangeAcceptsNewBallotsAtTheKeyRate` failed before. In a later run of the tester's script, none of 144 writes failed at 99% of the cap, and none of 72 at the cap.

**Cost.** Anyone can add 8,640 expired headers a day to a range that is over half full, without work.

**Limit.** Beyond that rate, or at members of 770dcd6, a ballot counts as before, and its refusal [fails the write](put-without-its-ballot.md).

# Proof of work blocked the whole process

**Found by** a model tester of clients, on real processes. Beside 100 puts that needed about 20 bits, 33 and 48 of 60 gets took over 2 s. 770dcd6 has the same fault.

**Cause.** A slice takes 2 ms, and its successor was due 1 ms after its start, because the time is constant during a callback. Each write also had its own timer. So a slice was always due, and the event loop ran 256 of them after each datagram.

**Fix.** The writes of a client take turns in one queue, and the delay counts from a callback after the slice.

**Test.** `TestConcurrentProofsOfWorkLeaveTheEventLoopTimeBetweenAllSlices` failed before. Hashes take no virtual time, so only the tester's script shows where the delay starts: none of its 120 gets took over 0.23 s.

**Cost.** The solver gets about two thirds of a core instead of all of it. In that script, which demands more than one core can solve, 44% of the puts timed out instead of 18%, though on busier processors.

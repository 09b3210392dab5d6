# An expiry check was shed with a hot key (K20)

**Found by** a model reviewer, by reading.

**Symptom and cause.** Members count reads by the last byte of their key. An expiry check asks about a random adjacent key, so one in 255 shared its counter with a hot key.
Members then answered with hints at aggregators, which the check cannot use, until the read timed out. The time query of a put had the same fault.

**Fix.** A member does not count or shed a query about its clock as a hot read. Admission still limits those queries like any other read.

**Test.** `TestClockQueryIsNotShedWithAHotKey`. **Cost:** none. Members that run 770dcd6 still shed such queries.

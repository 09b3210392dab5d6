# A paused put replaces a live value by an expired one (T17, J6): open

**Found by** a model's review of the tests. The manual had dropped this limit, and a test accepted it. A machine is paused with all its clocks between the prepare and the send of a put, for longer than the lifetime.
The put stores its expired value, and reports an unknown outcome.

**Why it stays.** These options were examined by reading; none was built again.

| Option | Why it fails |
|---|---|
| The writer checks the time again | The pause can follow any check, and so can a delay of the datagram |
| Members refuse an expired record | [Built before](lifetime-saved-expired.md), with [further gaps](expired-value-after-a-refusal.md). One member with a slow clock, or one colluder, stores it, and repair spreads it |
| Repair and readers ignore a record that arrives expired | They cannot tell it from one that was saved in time and has one honest holder in their quorum. Ignoring that one returns a replaced value |

The last row rules out any fix beside a faulty member. The final state is the one that the put would have left without the pause, and every write that began during the pause outranks it.

**Changed.** [A minority of slow clocks](minority-sets-lifetime.md) no longer makes such a put report success while the other members answer.

**Test.** `TestKnownBugPausedPutReplacesALiveValueByAnExpiredOne` is an expected failure.

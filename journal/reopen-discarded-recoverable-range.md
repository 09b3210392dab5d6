# `ring reopen` discarded a recoverable range, or took effect late (U16)

Model testers of the operator's tools and of storage found it. `reopen` succeeded with 28 of 64 members running, and one that was interrupted on a failing disk discarded a healthy range later.

**Cause.** It refused only from a majority of answers or on a signed request, which survivors need over a minute for. Its exception read the threshold of any earlier order. And it published from
the callback of `Store.Sync`, without another check or a way to cancel, and a restart would have published the saved configuration too.

**Fix.** It refuses from `MinPromises` answers. The exception needs an operator's recovery of this configuration at that threshold, 150 s to 15 minutes earlier, with no more members and no new request
since, and a range that does not serve. The exception also applies above a majority, where members that only answer used to block both commands. The draft is saved as an anchor, which a restart does not send.
After the commit, the new members and the old ones are polled again, and the reopening takes effect in the callback that reports it.

`ring recover` had the same late effect. An order whose commit outlasts the order timeout is not sent.

A second model tester found that members of 770dcd6 hid a serving range from the probe, which lacks their partial votes. The check sends a real read. Another found that a recovered range whose survivors
leave during the copies could be neither recovered nor reopened, which the exception above a majority covers.

That tester also paused the supervisor during the last poll, whose timeouts then passed for absent members. A poll that takes over 7 s by either clock fails the command. On that tester's leads, the wait is 330 s while a quorum answers,
which may be catching up, and `reopen` refuses for 6 hours after a start while a group that was never seen to serve has a successor with a rejected proof. A pause that stops all clocks is not detected.

**Tests.** `internal/coordinator/reopen_test.go`.

**Cost.** A reopening takes up to 10 s longer, and 150 s more beside members that answer and do not cooperate.

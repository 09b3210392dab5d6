# T9: a replaced group saved writes that were lost

**Found** by a model that audited the tests: two passing tests required the lost write.

**How it showed.** A site with a whole group was cut off, or its virtual machines were frozen with their clocks. The operator rolled the range back with `--members-gone`.
The old members kept their leases, and saved the writes of the clients on their side. When they learned of the reset, they deleted them.

## Attempts to refuse the write

| Option | Result |
|---|---|
| Only supervisors grant leases | Tried. The isolated group saved nothing, and `TestMembersThatAreInterruptedInTurnWriteWithoutTheSupervisor` failed. Every outage of the supervisor would stop all writes after 5 minutes |
| Take the lease from a neighbouring group | Groups are random samples of the same peers. A side with two thirds of them lacks 22 of the neighbour's 64 members with a probability of 3e-8 (computed), so the two would renew each other. A ring of one group has no neighbour |
| Limit renewals among members to some hours | The operator would have to wait as long |
| Let a writer's clock reveal a frozen one | Any writer could then end a group's leases while the supervisor is down, and wrong clocks must not stop writes |

No rule can work. An isolated group receives the same messages as one whose supervisor and other peers are down, and that one must write. A frozen group sees no pause at all.

## Fix: the writes return

A sealed member that has stored no commit of a rollback compares its records with a member of the new group, and writes what that lacks before it releases them
(`former/writeback.go`). That also covers a survivor that returns after the command has ended. The rule needs no new state.

It is safe because a rollback begins an era: `spec/rollback.pml` already lets any earlier record return at any time, and none outranks a later write.
My first version used an ordinary `Write`, whose prepare refuses an earlier era. It now sends the record alone, as the members' repair does.

**Cost.** Each such member makes one comparison, and one write for each record that the new group lacks. It keeps its copy while that group is unavailable or full.
A value that a rollback had hidden now reappears by itself, unless its key was written again.

**Tests.** `TestWritesOfAGroupThatWasCutOffDuringARollbackReturnWithIt` and `TestSurvivorThatMissedARollbackReturnsOnlyWhatWasNotWrittenAgain`.

## What stays open

Until the old members return, the two sides answer differently. Their write stays lost if the new group has written that key, also earlier, or if it refuses the record:
after a discard, or for an inbox or account whose control record excludes it. The README names the expected failures.

# An acceptance outlived a rollback, and silenced peers at the next upgrade

**Found by** a model tester of the operator's tools, from an earlier tester's lead.

**Symptom.** A network was restored, ran 770dcd6 while its slots rotated, and was upgraded again. The upgraded peers stayed `catching_up`. If the rollback had come before the first start, 17 of 18 exited and lost their identities, and 24 of 731 gets failed.

**Cause.** 770dcd6 keeps the state of an acceptance without reading it. This release then waited for confirmations of a restore that was long over.

**Fix.** An acceptance has a canary, an unsigned candidate list (`internal/group/canary.go`). Every release deletes such a list as it starts, and this one writes it again in the same commit. Without it, the acceptance is deleted.
A marker that lags would not do as evidence, since a power loss leaves one too.

**Test.** `TestAcceptanceEndsWithARollback` fails without the fix.

**Cost.** None. A peer that runs 770dcd6 after `accept-backup` has that release's rules for good: it needs no confirmation, and asks for no [new generation](later-peer-after-restore.md).

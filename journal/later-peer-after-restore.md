# A peer from after the backup stopped a restored network

A model tester of the operator's tools found it. One peer that had joined after the backup came online. Its configurations had higher epochs than the restored ones, so the members dropped those.

A restore starts a second history with the same numbers, and nothing in a proof tells the two apart. The manual relied on deleting route caches, which the operator cannot do for users.

The restore has a further step, a replacement of the supervisor's key. It revokes every countersignature of the abandoned history, at peers and in route caches, and the supervisor signs the restored
configurations again. A higher generation for each range was rejected: it needs a new kind of transition, and would come only after the members have started.

Limits: the product cannot enforce the step, since `accept-backup` has no root key. A peer that stopped with a chain of steps from a configuration in the backup, before any countersignature, can still
prove its successor until that group's next epoch: `TestKeyReplacementExcludesAChainFromTheBackup` is expected to fail.

Test: `TestKeyReplacementExcludesTheConfigurationsThatARestoreHasUndone`, which checks the procedure. The tester's script passes with the step added. Cost: a restore needs the root key.

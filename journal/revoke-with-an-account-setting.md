# C4: `revoke` ignored the account of `put` and `delete`

**Found by** a model tester of the clients. With `POLLEN_ACCOUNT` set, `pollen revoke --yes NAME` permanently revoked the device's own name and exited with 0. The account's value stayed readable.

**Cause.** The command had no such flag, so it never saw the setting.

**Fix.** It reads the setting and refuses with exit code 2, because a name of an account has no revocation.

**A second bug.** The test put the setting in the configuration file, where it crashed every command: the file's check decoded into a nil pointer. It now allocates the value.

**Cost.** To revoke the key's own name, run the command without the setting.

**Test.** `TestRevokeRefusesTheSettingOfAnAccount` failed with that crash.

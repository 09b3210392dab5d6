# N19: a command reported a plain failure for a saved write

**Found by** a model tester of the clients. With a full disk under `--hash-file` or the standard output, `put` and `update` saved the value, and exited with 1. A script that repeated the update applied it twice.

**Cause.** The error of a local step after the write became that of the command. The same held for every command that saves a change, from `keygen` to `inbox append`, and for the error of closing the client. A closed pipe ended the process with SIGPIPE.

**Fix.** Each such command prints its result through `reportSaved`, whose error says that the change is saved, and has exit code 6. A failure to close the client is only a warning. Exit code 0 would have hidden that an address or a hash is missing.

**Cost.** A new exit code.

**Test.** `TestSavedChangeIsReportedIfItsOutputFails`.

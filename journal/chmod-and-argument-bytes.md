# N64: files needed chmod, and arguments lost bytes

**Found by** a model tester in the field, which emulated a file system without modes by injecting the error.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| No archive or key could be written where chmod is refused | The error was fatal | It is ignored. A file is created with its mode, so the call only undoes the umask | `TestFileIsWrittenWhereChmodIsRefused` |
| A file name in Latin-1 was not found, and two labels gave one ticket | The parser passes strings through JSON. Only names, addresses and paths had their own decoders | One decoder for all strings | `TestArgumentsKeepBytesThatAreNotUTF8` |

Both tests failed before.

**Cost.** A label that is not UTF-8 now selects another ticket than before: the one that Go and HTTP give. Tickets that were issued stay valid.

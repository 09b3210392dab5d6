# `replace-key` destroyed the key of another network

A model tester of the operator's tools found it. With `POLLEN_DATA_DIR` naming one network's supervisor and `--network` another's file, `activate` overwrote `supervisor.key`.

No step compared the directory with the file. Each refuses if `supervisor.key` holds a key that the file does not list. A missing key can still be replaced.

Tests: `TestReplacementLeavesTheKeysOfAnotherNetwork`, `TestLostKeyCanBeReplaced`. Cost: an obsolete key must be moved away by hand.

`network update` has the same check, because on an outdated copy of the file it signed a revoked key again (`TestUpdateRefusesAFileFromBeforeAReplacement`). On a machine without the data directory it cannot tell.

# A key replacement kept a stolen key (U43)

Model testers of the operator's tools and of forks found it. `prepare` reused an existing `supervisor.next.key`, which was in the stolen backup, or held the current key after a killed `activate`.

`prepare` always generates a key and removes the earlier one from the file. It and `retire` first complete an interrupted `activate`. `retire` refuses while a prepared key is inactive, since
leaving out `activate` also kept the stolen key with exit code 0. `activate` refuses a key that the file does not list.

Tests: `supervisor/keys_test.go`. Cost: after a repeated `prepare`, a network without a root key must distribute its file again.

# A put went without its ballot if that range was full

**Found by** a model developer, in the list of known issues. If the ballot's range refused a new key, an unconditional put sent its record anyway. Its failed write could then replace another device's later saved one.

**Cause.** We had put the promise that existing names stay writable above the order of failed writes. That dated from when every full range refused every ballot. It [takes some for free](ballots-in-a-full-range.md).

**Fix.** The put fails unsent with `ErrQuota`, in Go and JavaScript.

**Tests.** `TestNameThatIsAheadCanBeDeletedIfAFullRangeRefusesItsBallot` requires that nothing is sent, which failed before. The JavaScript client has the same test.

**Cost.** Once a full range has used its 2,048 free ballots, it takes one in 10 s, and none while over a third of its members run 770dcd6. The other writes that need their first ballot there fail, even deletions. The same test is expected to fail for that.
A revocation needs no ballot. A writer with a correct clock can need one too, if [a cluster of the members' clocks](equal-clocks-at-the-limit.md) is wrong.

# N68: four inputs at the edge of their range

**Found by** model testers of the design and the clients, by reading, by fuzzing, or once. Each test failed before its fix.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A route delta omitted a member whose ID is zero | The zero member marked unknown slots | Such a slot gets a member that differs from the real one, which changes no format | A seed of `FuzzRouteDelta` |
| A nil dereference, which no interface can reach | An attested blob has no votes, and a read may ignore it | No decision without votes | `TestAttestationOfAnIgnoredBlobEndsNoRead` |
| The longest lifetime overflowed from a client's second put on | The latency was added to the lifetime | It is added to the start | `TestLongestLifetimeDoesNotOverflow` |
| An HTTP watch of 8,192 long names got 413 | Its body had the limit of a batch of 1,000 | The limit follows the number of addresses | `TestWatchTakesItsLimitOfTheLongestAddresses` |

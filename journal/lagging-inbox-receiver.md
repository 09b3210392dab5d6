# N22: a lagging receiver of an inbox watch got an acknowledged entry

**Found by** a model tester of the clients. The receiver got a state from 10 s before, and only then the latest.

**Cause.** The goroutine that sends results held one outside the queue, where no newer one could replace it.

**Fix.** A result stays in the queue until the receiver has it, and the goroutine offers the first one anew after each change.

**Test.** `TestLaggingReceiverGetsOnlyTheLatestResultOfAFullQueue` failed before.

# A recovered arbiter forgot its order (U6)

**Found by** a model's review of the design, in simulation.

**Cause.** A plan copied `Order` from its highest predecessor. That can be an earlier recovery, which was planned before a decided successor gave the order. The recovered arbiter would then admit a rival.

**Fix.** `findInheritedOrder` takes the newest predecessor that holds the first key of the range, and skips recoveries whose own predecessors are all in the plan, because those have only copied an order.

**Rejected.** The prototype skipped recoveries of the same prefix. That misses a recovery of both halves of a merge, and one that [stands for earlier ones](recovery-chain.md). Comparing the orders themselves fails because one that was never proven can outrank a later one.

**Test.** `TestRecoveryOfAnArbiterKeepsItsLatestOrder`.

**Cost.** None.

That rule had a gap, and [was replaced](forgotten-orders.md).

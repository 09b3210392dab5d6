# A recovered arbiter could still forget its order

**Found by** a model tester, by reading `findSource` against `spec/early_order.pml`, which has only one plan. Both faults were then staged in simulation, and in both the
arbiter ordered a rival successor for its neighbour. With colluders in both majorities, that is a fork. The campaign had shown neither.

## The faults

1. **A late order was the source.** The order for a slow handoff of the arbiter arrives after that handoff. The arbiter then orders its neighbour's recovery, and stalls in that epoch.
   Its plan must replace the late order, which outranks both epochs. [The rule](inherited-order.md) skipped an unproven recovery only if all its predecessors were in the plan, and the oldest had handed off.
   So the plan copied the `Order` from before. By its code, fa62737 had this too. The name of the orderer took the same path.
2. **A plan can certify an order.** Planners take an [early order](early-orders.md) from their lock, even if no quorum has signed it. The ready statements of that recovery then make it valid. The signers of a further plan
   may know neither the lock nor the proof, and only the signers of the order checked that plan.

## Fix

An unproven recovery is a source only if nothing else holds the key. The exception existed for a planner that has missed the proof of a recovery which [stands for earlier ones](recovery-chain.md).
That case is now caught at the promise, by the members that know:

- A member that is ready in a recovery refuses a plan without the latest order, as a signer does.
- A member that is no source for a plan with omissions does not promise to it either. The takeover needed a ready majority anyway.

`spec/order_inheritance.pml` holds with 106,897 states, and fails without each of the three rules.

| Rejected on paper | Why |
|---|---|
| Keep the exception if the newest predecessor is missing from the plan | A recovery of the upper half alone can be the newest, and stay in the plan |
| Keep it if more than eight predecessors are named in all | A long chain with an overruled successor meets that too, so safety would rest on a guess |
| Rank orders by the configuration that has voted on them | A new field in every configuration, and two locks of one configuration still tie |

**Tests.** `TestArbiterWithALateOrderForItselfOrdersNoRival`, `TestReadyMembersOfARecoveryPromiseToNoPlanWithoutItsOrder`. Only a unit test covers the third rule.

**Cost.** A plan whose signers have missed the proof of an earlier recovery with another order is refused, also where that order is the older one. The next plan then follows after 10 s or more.

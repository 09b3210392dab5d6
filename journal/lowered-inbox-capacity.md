# J5 and T18: lowering a capacity during appends made saved entries unlistable

**Found by** a model tester, by reading. A test now shows it: `DiscardOverflow`, the documented remedy, dropped 600 saved entries of honest senders.

**Cause.** Members listed twice the current capacity. `Create` checked the count first, but appends could follow that check. Raising the capacity again needed a rotation, and that a complete listing.

Counting again after the rotation only detects it. So the bound no longer follows the current capacity: each [announcement](order-of-inbox-limits.md) has the highest capacities that the inbox has had, and members list twice those.
A lowering therefore omits nothing, and the check with its `ErrQuota` is gone. An announcement is saved before the rotation lists, so a higher capacity also repairs an inbox that is overfull already.

**Cost.** Lowering a capacity no longer shortens the listing of a flood. `DiscardOverflow` still drops the honest entries in the class of a real flood, since nothing tells them apart. Below 8,192 entries, raising the capacity avoids that.

**Tests.** `TestAppendsDuringALoweringOfTheCapacityStayListed` and `TestHigherCapacityCompletesTheListingOfAnOverfullInbox` failed before. `TestLowerCapacityMakesNoListingIncomplete` expected `ErrQuota`, and now expects success with the same complete listing.

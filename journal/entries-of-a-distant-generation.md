# J11: colluders' entries of a distant generation kept an inbox incomplete for good

**Found by** the author of the overflow markers, a model, by reading. A test now shows it.

**Cause.** Writes are checked against the open generations, but transfers are not. No rotation reaches a distant generation, so such entries filled the strangers' capacity and their part of each listing for ever.

A transfer cannot refuse them, because its result must not depend on the order of the records. But a member that has acknowledged an append holds the control record that came with it, and floors only rise.
So an append above the member's open generations is one that it has never acknowledged. Members now neither list nor count those.

**What remains.** The entries still take space. Colluders can also sign a flood for each coming generation, which then appears like a new one, and can be discarded.

**Cost.** A member reads the control record from its store whenever the set of a listed collection has changed.

**Test.** `TestEntriesOfADistantGenerationUseNoCapacityAndHideNoEntry` failed before. `TestAcknowledgementsThatNoRotationFreesCauseNone` now stores its acknowledgements itself, because honest members no longer show the owner those entries.

# `If-Match` is not atomic (K11)

The project's study of [shared lists](shared-lists.md) lost 107 of 503 updates with `If-Match`, and the comment of `WithQuorum` recommended read-modify-write.

The check was a read, and any write could follow it. A peer runs the writes of each address one at a time, from the check until the write is stored, so conditional
requests through one peer lose no update (`TestConditionalWritesThroughOnePeerLoseNoUpdate`). The comment warns against the pattern.

**Open across devices** (`TestConditionalWritesOfTwoDevicesLoseNoUpdate`). Options, on paper:

| Option | Why not |
|---|---|
| Write at the matched sequence plus 1 | The study tried it. At most one writer succeeds, but the loser can win by its hash in a repair |
| Members compare the base version | The loser is on a minority, with an equal claim. Discarding it needs agreement for each key, and every merge of stores orders by version alone |
| Refuse `If-Match` on writes | Breaks released programs for which it is correct, those with one peer |

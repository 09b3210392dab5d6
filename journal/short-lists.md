# Bursts of epochs in small networks

## Problem

With 128 simulated peers, `calm.toml` changed epoch [15 to 22 times in a group-hour](scenario-runs.md), against a target of 7. We logged what each epoch changed.
Nearly all epochs of a burst had a new list and no vacancy.

A list with fewer than 128 peers was renewed as soon as any eligible peer was missing from it. That lets a new network grow. But each list ends four terms, so each join cost every group an epoch and four copies.

## Change

Such a list is now renewed early only if the missing peers exceed a quarter of its spare candidates. A list with at most three spares still takes each new peer at once.

| Epochs in a group-hour, simulated | Seed 1 | Seed 2 |
|---|--:|--:|
| Before; 10 records per peer, few lookups, quorum reads | 28.5 | 12.0 |
| After | 7.0 | 6.0 |
| After, with the unchanged scenario | **7.5** | 5.5 |

Of the 26 epochs in the second row, 15 had a new list, 8 others a new address, and 2 a batch of failures. One changed nothing.

We rejected, on paper, a minimum age that falls with the number of missing peers: at this churn it would still give about 7 lists an hour.

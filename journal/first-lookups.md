# First lookups

## Problem

The first lookup of a new process missed the promised 2 s at p99 in one of three `peak_and_storm` runs with quorum reads, and in two with
certified reads. A run has under 1,000 such lookups, so we simulated a variant: 400 peers, 8 records each, a fifth of all lookups from new
processes, and the storm compressed into 150 s. A temporary build traced each of them.

Colluders are public and fast, so they are a sixth of the monitors, more in a storm, and tend to answer first. A new client has no
history. Nearly every slow trace had three or four colluders in a row, at 200 to 300 ms each.

## Attempts

Cells are p90 / p99 in ms, of 1,300 to 2,500 lookups from two or three seeds.

| Quorum reads | Without routes | With saved routes |
|---|--:|--:|
| One source at a time, and a query only to the first | 657 / 1,238 | 551 / 956 |
| **Two sources after the first, each with the query** | 547 / 923 | 529 / 1,127 |
| The same with a third seed | 571 / 984 | 568 / 1,127 |
| Also a lower rank for an overdue source, and two voters asked for a newer route (removed) | 570 / 1,087 | 561 / 1,329 |

A client with saved routes seldom searches, so the differences in the last column show the noise: about 200 ms at p99.

With certified reads, the slowest lookups made no racing quorum read at all. Two refusals had shrunk the range's window to one read, and the
race waited for the permit of the read that it was to overtake. It now takes that permit over. By itself, with the change above, that moved p99 only from
1,223 to 1,408 and from 1,754 to 1,634 ms, because groups without a certificate decided the tail of one seed. With the reader that asks all monitors,
and joint acknowledgements, the figures were 990 and 911 ms (two seeds, cut short at about half).

A wrong guess: that the load signal of a new client, which rests on few samples, postpones the race. An eighth of the extension changed p99 by under 40 ms.

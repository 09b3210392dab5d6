# Which clock expires a value

## Problem

Members erased values by the number of their candidate list, which was the supervisor's time and can never decrease. Half a
minute of a fast supervisor clock erased every expiring value, also those written later. A writer whose clock was two minutes
slow replaced its presence with one that had already expired.

## Options

| Option | Verdict |
|---|---|
| Add a time to each list, and erase when it and the member's clock agree | Not built. It changes a signed format, a member with a slow clock never erases, and nobody does while the supervisor is down |
| The median of a few direct replies | Not built. Colluders are about a fifth of the reachable peers, so they hold 4 of 7 in 3% of samples |
| The median of a quorum's authenticated votes | Chosen. It lies between two honest clocks, and writers need it anyway |

The existing question "has this time passed?" got one more form, "what is your time?". A member asks it once per list interval,
and a writer or watcher of expiring values at most every 10 minutes. List numbers now only order lists, so a network whose numbers are
already in the future needs no repair.

A successor must accept each record that an honest source has pruned. Their medians differ, so members prune half a list
interval after the expiry, and accept pruned records from the expiry on.

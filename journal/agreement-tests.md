# Tests that protect agreement

## Problem

A review planted five bugs in agreement, and four passed all tests. A second decision needs a hidden lock, a faulty proposer and a
crash in the right order, and 200 random seeds produced that once with all five bugs together.

## Options

| Option | Verdict |
|---|---|
| More seeds | Not tried for these bugs. A seed costs 1.4 core-seconds, and a rare hit says little about which rule broke |
| A state machine without I/O, and one script for each rule | Chosen. The scripts take 30 ms, and each of seven planted bugs fails the assertion of its own rule |
| Let the machine hold votes back until the host confirms the fsync | Not built. The host could still confirm early, so a test of the host is needed anyway. It crashes a member as its precommit leaves |

## The campaign

One range beyond the assumptions used to excuse the whole run. Now it excuses only itself, and the workload has every kind of record.
Over the first 7,500 seeds, on a dozen successive commits, no safety invariant broke, and two runs did not become available in time:

- **An order for a forgotten plan.** A stalled group signed a new recovery plan for each list, and remembered only the latest. Its arbiter
  had ordered an early one before it stalled too. Members now keep to a requested plan. The old rule would have excused this run.
- **Slow new members.** With f silent colluders and 250 ms of jitter, a new member needed 35 to 130 s, and each rotation cost the quorum for that long. This is open.

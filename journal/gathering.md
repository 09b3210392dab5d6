# Merging the results of 1,000 machines

## Problem

A full run has about 20 million history entries and 15 million samples. One machine with one core and 4 GiB cannot
hold them, and machines may die.

## Decisions

| Subject | Choice | Rejected |
|---|---|---|
| History | 64 partitions by key. Checkers fetch them, and are chosen among the machines that reported | Fixed checkers: one dead machine would leave a partition unchecked |
| Quantiles | Counts by upper bound, rounded up to three decimal digits | DDSketch and HdrHistogram: their buckets straddle limits such as 500 ms, so a verdict could change in either direction. They also lack infinite samples |
| Group health | Each machine records its peers' slots at each poll, and machine 0 replays the sums | |
| Clock error | Allowed only between two machines. A second pass counts what the allowance hides | |
| Barriers | Routes of the same server, which now runs from the start | A server and retry loop of their own, which accepted any address |
| A machine that missed the audit barrier | Not awaited again, if the scenario allows that many losses | A second timeout |
| Plots | A command in the `bench` module | A subcommand of `pollen-testnet`: each test peer is that binary, and would load the library's fonts |

A run on one machine takes the same path through `report.Digest`.

## Measurements

Synthetic data, on a loaded 32-core AMD EPYC machine, one run each.

| Step | Cost |
|---|---|
| 1,000 digests | 99 MB compressed; 11 s to decode and merge, and 1 s for the report |
| The same with a map of configurations in each poll | 103 MB, 15 s |
| One partition of 520,000 entries, 200,000 of them on one key | 1 s to check twice |
| The exchange between 120 loopback addresses, with small histories | 3.5 s |
| Splitting one machine's history of 16,700 entries | 0.17 s |
| 1,000 backups of a preload history, which machine 0 keeps | 0.9 GB |
| The exchange between 980 of 1,000 loopback addresses in one process on two cores, with small digests and one full partition of 258,000 entries | 16 s after the barrier |

The first version decoded each digest before it accepted the next. On a slow core that could have made healthy
machines miss the timeout, so machine 0 now stores the bytes and decodes them last.

## A known artefact

A poll takes 2.5 s. A group that changes its configuration meanwhile has some members counted in each, and appears to
lack a quorum. In a simulation of 128 groups in which every operation succeeded, up to 8 did so in one poll.

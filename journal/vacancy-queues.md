# Vacancies share four queues

**Problem.** A list is public, and named two candidates for each slot. An attacker that can silence three chosen members for each list, which means
flooding three home links, silenced exactly those whose first candidate colluded. [It reached 23 of 64](steered-candidates.md). The target was a mean under 12,
without more copies.

## Options

The figures are simulated: one group of 64, 5% colluding samples, 15% hourly churn, 200,000 lists without evictions and 30,000 with them. The attacker knows the list and all failures
of the interval in advance, and searches for the best evictions and resignations. Slots are divided among the queues by their remaining term.

| Queues | Mean colluders: passive | With timed resignations | Also three evictions for each list | Share of that time over 21 |
|--:|--:|--:|--:|--:|
| 64, one for each slot, as before | 4.24 | 4.24 | 22.6 | 63% |
| 16 | 4.23 | 4.23 | 17.2 | 8% |
| 8 | 4.22 | 4.28 | 13.1 | 0.5% |
| **4** | 4.23 | 4.31 | **10.0** | 0.007% |
| 2 | 4.22 | 4.37 | 8.7 | 0.003% |
| 1 | 4.20 | 4.70 | 8.6 | 0.01% |

Each row has 6.4 new members for each list without an attack. The last column rests on one to four lists in the last three rows.

**Our first guess was one queue.** An eviction then only advances it, which is as good as hiding the list. But a colluder's resignation advances it too. One whose term is nearly over
resigns, so that the next ordinary failure, of a slot with hours left, meets a colluder. That needs no flood, and adds 12% to the mean. The chance of 22 colluders grows with
about the 20th power of the mean, so this would have traded an attack outside the fault model for one inside it. A resignation gains only the difference between two terms, hence queues of slots with similar terms.

| Rejected without building it | Why |
|---|---|
| Draw a refilled slot again from the next list | A mean of 8.1, but 36% more copies (simulated in an earlier study) |
| Draw again only where failures are unusual | The attack adds 1.2 failures to 2.4 for each list, which is within their ordinary spread |
| Encrypt the candidates until 22 members report the vacancy | A share for each member and slot, renewed at each change of members. Learners could not copy in advance |
| Choose by a hash of the reports | The proposer and the colluders choose among many sets of reports |
| Fill a vacancy only from the next list | Neither attack gains anything, but groups would run with about three more dead members, and a storm needs a second rule |
| Keep a slot's candidate for its whole term | Honest candidates leave and colluders stay, which raises their share of the replacements from 5% to about 6.5% (computed) |

## Choice

Four queues, the most that meet the target. They are the first 16 entries of the reserve, so the list's format is unchanged. A slot whose term ends keeps its own candidates.
A queue has no cursor, so it is only four long, and after an overflow all vacancies use the reserve's cursor. Otherwise each epoch of a long outage would invite the same departed peers again.

With the product's `DeriveMembers` and a greedy attacker, the mean falls from 23.3 to 8.7 over 400 lists. Resignations raise it from 4.25 to 4.27 over 4,000 (`internal/group/vacancy_test.go`).

**Cost.** The best resignations add 2% to the mean, which multiplies the yearly risk by about 1.5 (computed, not simulated). `pollen-testnet risk` has no such attacker.
In a storm the queues overflow, and resignations gain as with one queue until the next list. A group of up to 16 has one queue.

**What remains.** More evictions gain more: each is one further draw at 5%. Silencing the first candidate of an ending term does too. An attacker that silences all honest candidates
still selects the group. The guarantees state this as an assumption.

**A failure that was not ours.** `TestSaturatedGroupReplacesItsDeadMembers` failed with the change. It fails on 4 of 48 seeds without it and on 3 of 48 with it; its own seed was among
the latter. In the logs of all three, members of a successor were ready, and further crashes came before it was active. [The cause is the slow reaction on a saturated processor](probe-timeout-at-a-load-peak.md).

# A restored supervisor reported a stuck recovery as healthy

**Found by** the campaign, in seed 20085 at df7f983.

**Symptom.** A recovered group of 10 had 6 honest members, 3 colluders that withheld their ready statements, and a dead one. It never became active, so it could replace nobody.

**Wrong guess.** We blamed the spare peers, which had been restored and so take no slot in another range. The log shows that they answered and copied.

**Cause.** The survivors asked for a second recovery. The supervisor had been restored, and so [left that to the operator](rival-orders.md), but its status said so only during an outage. The colluders voted, so the range served, with health `ok`.

**Fix.** A request that the supervisor declines makes the range `degraded`, with the command as the next step. With that change alone, the seed converges at df7f983.

**Failed attempt.** We let the supervisor replace a proven recovery by itself if that has a list from after the restore. Survivors keep to their first plan, which has the old list, so the rule rarely applied, and we removed it.

**Test.** `TestRestoredSupervisorAsksTheOperatorToReplaceARecoveryThatServesButNeverEnds`.

**Cost.** The supervisor probes all members of such a group.

# A new key did not spread while the only group was lost

A model tester of the operator's tools found it. No peer registered with the new key, so `ring reopen` stayed refused.

The supervisor offered the update to members of its routes, which filled each sample and were all gone. It also offers it to the bootstrap peers in turn.

Test: `TestUpdateSpreadsWhenAllKnownMembersAreGone`. Cost: two small exchanges every 10 s.

# A planned key replacement failed lookups for 5 minutes (U25)

A model tester of the operator's tools found it: after `activate`, most gets of a running client timed out until its next comparison of revisions.

Clients get no push, and a rejected signature caused no comparison. `Network.OnInvalidSignature` makes the next calls carry one, at most once a second. It sits in the
verification itself, so it covers routes, descriptions, lists and endorsements, at peers behind NAT too. The manual also spreads the key after `prepare`, which serves clients of 770dcd6.

Test: `TestRunningClientReadsRoutesOfANewKey`. Cost: a peer that sends invalid signatures causes three small requests a second.

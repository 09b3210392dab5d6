# Puts for a dead range saturate the client (U36)

A model stress tester found it: with 30,000 puts waiting for a dead range, reads of a healthy one took up to 10 s. Whenever any write started or ended, the queue
looked up the route of every waiting write.

A write whose range has no space moves to a list of that range, of which the queue examines only the head. Once a second all such writes look up their routes again, because
those may have become known or changed.

Test: `TestWritesOfAnUnavailableRangeCostNoRouteLookupForEachOtherWrite`.

# A saved update hid the hosts of the shipped file

A model tester of the operator's tools found it. A client that had saved one move of the hosts and missed the next could read nothing, while a new installation could.

`loadNetwork` replaces the file's hosts, because they may be gone and would delay the first lookup. But the manual keeps only a shipped host running. The daemon adds the shipped hosts to its router one second after its start.

Test: `TestClientWithASavedUpdateFallsBackToTheShippedHosts`. Cost: a later search can waste a path on a host that is gone.

# N65: Ctrl-C stopped a spawned peer, and a write took a closed connection

**Found by** a model tester in the field.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A put in the application's SIGINT handler failed | The peer was in the terminal's process group | It gets its own, and still exits when its standard input closes | "keeps a spawned peer running after Ctrl-C" |
| After a blocked event loop, the next put had an unknown outcome | The client had not yet seen that the peer had closed the idle connection | A write first waits for one turn of the event loop | "a write takes no connection that was closed while the event loop was blocked" |

A limit on the age of a connection would miss a restart of the peer during a short block.

**Cost.** Ctrl-Z no longer stops the peer.

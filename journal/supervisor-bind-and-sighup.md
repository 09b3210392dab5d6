# The supervisor bound loopback, and SIGHUP ended the daemons (U48)

A model tester of field conditions found both. The default listen address followed the resolved name, which Debian maps to 127.0.1.1 on the machine itself. It is loopback only if the file
names a loopback address or `localhost`. The daemons ignore SIGHUP, which systemd takes for a clean exit.

Tests: `TestOnlyAHostNameOtherThanLocalhostIsASupervisorName`, `TestDaemonOutlivesSIGHUP`. Cost: a daemon outlives the terminal that started it.

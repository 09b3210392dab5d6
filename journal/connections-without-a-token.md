# Connections without a token took memory and delayed health checks (N36)

**Found by** model testers of the network layer and of the clients, once each.

**Symptom.** 300 unfinished requests to the API took 1.5 GB. 100 idle connections to the metrics listener delayed `/health/live` by 30 s. `%#v` printed the secret of a `Key`.

**Causes.** The API limited one header to 1 MiB, but not the number of headers. The metrics listener made new connections wait for one of 32 slots. `Key` had only a `String` method.

**Fix.** One listener type serves both ports, and closes a connection instead of making a new one wait: the oldest of the address with the most, or the one that has sent the most bytes.
The API allows 4,096 connections and 8 MiB until they show the token, and the metrics listener 64 connections. `Key` has a `Format` method.

**Considered.** A smaller header would refuse the long queries of watches. A short timeout for headers bounds no memory on loopback.

**Cost.** Over eight new connections that each send a header of 1 MiB at the same moment can lose one. Complete requests for one monitoring path still take turns, so a flood of them delays a check by up to 6 s.
Go's formatter cannot call a method of a `Key` in an unexported field.

**Tests.** `TestUnfinishedRequestsWithoutTheTokenHoldLimitedMemory`, `TestIdleConnectionsDelayNoHealthCheck` and `TestFormattedKeyOmitsTheSecret` fail without the fixes.

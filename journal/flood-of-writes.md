# A flood from 25 addresses stopped a group's writes (J12)

**Found by** a model developer, in [load shedding](load-shedding.md#open). The write path had changed since, so we reproduced it first, in simulation.

**Symptom.** In a group of 64 with 48 members behind NAT, 25 addresses each sent every monitor one write a second to forward. Two of six honest writes failed, and they took 34 s on average.

**Cause.** A leader admits a new write only beside a queue of 50 ms, and a begun one up to 200 ms. The flood claimed to have begun. Each address was admitted so rarely that it stayed near its budget,
and refused writes cost nothing.

**Fix.** Refused writes are counted for their address, as refused reads are. The writes of an address beyond that budget wait in `ClassExcessWrite`, which has the lowest weight. Other writers then see the queue of their own class.
Lowering the flood's limit to 50 ms would not do: it asks so often that it takes nearly every moment with a short queue.

| Flood, simulated | Before | After |
|---|---|---|
| 25 addresses, each second | 2 of 6 failed, mean 34 s | none failed, 0.8 s |
| The same, asking for 43 votes | not run | none failed, 0.9 s |
| 60 addresses, every 2 s | not run | none failed, 1.9 s |
| 60 addresses, every 20 s | not run | none failed, 0.5 s |

**Cost.** An honest address that a leader refuses about seven times within half a minute, such as a busy carrier address in an overload, gets the lower weight until it slows down. Nothing is refused for that alone.
In an honest overload, `home_networks.toml` with 70 peers and 0.7 writes a second each, 29.9% of the writes succeeded instead of 34.5%, and the median lookup took 944 ms instead of 723 ms.
That is one simulated run each. `load_surge_home.toml` with 130 peers gave identical results.
Hundreds of addresses that each ask rarely look like honest writers, as they do for reads. We did not measure that.

**Test.** `TestFloodOfWritesFromManyAddressesDoesNotStopWrites`.

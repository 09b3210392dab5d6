# NAT mappings at full-cone peers

All figures are simulated.

## Problem

No peer may hold more than 500 NAT mappings. With 2,000 peers, over a third of the full-cone peers did: up to 1,408 in
`home_networks`, and 1,371 in a `login` run that we stopped early. They published an address, so clients probed them,
and each client cost a mapping for up to 300 s.

## Options

A peer can tell that its address is translated: no interface has it. It cannot tell a full-cone NAT from a forwarded
port, but it need not, because connection tracking holds an entry for each remote peer in both cases.

| Option | Assessment |
|---|---|
| Publish no address | Fewest mappings. But a network of forwarded ports or containers would have no anchors, and members lose direct paths |
| Withdraw the address when the mappings near the limit | It takes an epoch, and cached routes keep the address. Not built |
| Flag the address, and keep such members out of the anchors | Colluders are public, so they could be all anchors of a group. Not built |
| Flag the address; such members stay anchors, but clients use them last | Chosen. The group keeps as many anchors, and a client falls back to them |

`home_networks` cut to 1,000 peers with 2 records each, seeds 1 and 2:

| | Before | No address | Flag |
|---|---|---|---|
| Peak mappings, full cone | 886, 891 | 169, 164 | 251, 377 |
| Full-cone peers over 500 | 20, 18 | 0, 0 | 0, 0 |
| Lookup p99, ms | 975, 1,040 | 981, 978 | 1,030, 1,020 |
| Write p99, ms | 1,090, 1,410 | 1,250, 1,320 | 1,050, 2,330 |
| Upload p99, kB/s | 29.9, 32.7 | 30.6, 32.1 | 29.4, 35.4 |

Wrong guess: an earlier trial without addresses had 29% to 38% more upload p99, which these runs do not show. On speed
the two options are equal within the noise. The flag won because it works with any share of public peers.

With 2,000 peers, the peak is 345 and 395 in `home_networks` (seeds 1 and 2), and 354 in `login` (seed 1).

The flag is one more byte after the port, present only if set, so older configurations keep their encoding and hash.
A write uses 8 forwarders, hence the minimum of 8 frontends.

## Cost

Clients choose among about 18 members instead of 20, and by calculation 17% of those are colluders instead of 13%.
With the links and store of `reference.toml` and 256 peers:

| | Without the flag | With it |
|---|---|---|
| 14% leave in 420 s: lookup p99, seed 1 | 561 ms | 570 ms |
| The same: upload p99 | 69 kB/s | 90 kB/s |
| 20% killed at once: lookup p99, seeds 1 and 2 | 893, 1,410 ms | 2,880, 1,390 ms |

The flag changes the random draws of a run, so we cannot tell how much of the two increases is noise.

## What still grows with the network

- By calculation, one group in 1,750 has fewer than 8 public members at the reference NAT shares. Its full-cone members
  then serve clients as before.
- In 4,096 groups, 94% of reads need a route search, and a read opens about 8 mappings at its client. In 7 minutes of
  `pollen-testnet scale`, 20 clients behind filtering NATs peaked at 173 to 451, the highest with timeouts above 200 s.
  That leaves out the mappings of their own groups, so some peers of a large network will pass 500. Fewer probes would
  avoid it, but they find the near forwarder, and a peer does not know its NAT's timeout. Not built.

## A cap through the TCP gateways

Dropping datagrams at a cap would fail lookups for up to 5 minutes. So a first trial counted the destinations of the last 5 minutes,
and sent to further ones through the gateways of the TCP fallback. To make it bind in `login` cut to 400 peers and 100 s,
gateways took over at 80 mappings, with a cap of 160. Seed 1, at 40% and 99% hourly churn:

| | No cap | Cap |
|---|---|---|
| Failed lookups and writes | 0, 0 | 0, 0 |
| Lookup p99, ms | 803, 990 | 900, 1,120 |
| Peak mappings, at 40% | 168 | 166 |

The peak stayed above the cap. The trial exempted peers with a translated address, whose mappings their callers open.

The final cap counts callers too. A peer that has no mapping left for one withdraws its address. Datagrams that find neither a mapping
nor a gateway wait for the first stream, which saves a retransmission. A host is behind NAT if no interface has a public IPv4 address,
because a client runs no NAT detection.

`login` with 64 groups and 50% hourly churn, seeds 1 and 2. The two rows with 1,300 peers have five times the load, and 30% of them behind NAT:

| | Peak mappings, no cap | With it | Lookup p99 in ms, no cap | With it |
|---|---|---|---|---|
| 1,500 peers, gateways from 420 | 440, 438 | 433, 431 | 1,170, 1,240 | 1,190, 1,230 |
| 1,300 peers, gateways from 420 | 551, 556 | 453, 455 | 959, 1,100 | 988, 1,120 |
| 1,300 peers, gateways from 450 (chosen) | 528, 551 | 475, 476 | 971, 1,090 | 995, 1,110 |

No lookup failed. Where the cap binds, it costs 2% to 3% of p99, and up to 8% of the mean upload. The first trial, in which half of the destinations
were beyond the cap, cost 12%. Production should lie between the two with quorum reads, because a peer cannot observe its NAT's
timeout and assumes 5 minutes. `pollen-testnet scale` has no gateways, so that is not measured.

A test of the detour showed that each first reply through a gateway waited for a challenge: the destination charged its alias as IPv6, and
the caller had padded for IPv4. Charging it as IPv4 took such a ping from 320 to 160 ms, also where UDP is blocked.

Not counted: a repeated dial of one address, which takes a new port, and the mappings of a previous run.

# Emulating home links for 2,000 processes

## Problem

Every peer of a scenario is a process with a real socket, and needs its own round-trip times, loss, uplink, NAT and
faults. The simulator has to use the same model, or its results say nothing about the processes. `make run` has to work
without root.

## Options

Only the last option was built. The others were rejected on paper.

| Option | Assessment |
|---|---|
| One network namespace for each peer, with netem and nftables | Needs root, and the test machine's kernel has no netem. The simulator could not share it |
| One relay process that delays all packets | Doubles the socket calls, and all 36,000 datagrams/s pass through one queue |
| A delay queue in the sender | SIGKILL and SIGSTOP would recall packets that are already in flight. A symmetric NAT needs one socket for each mapping |
| An envelope, and a delay queue in the receiver | Chosen |

`internal/testnet/link` does no I/O. The sender's link decides whether and when a packet arrives, and the receiver's
link applies its NAT filter and the partitions at that time. A process sends at once, with an envelope that holds the
emulated addresses and the arrival time. The receiver queues the datagram until then, so NAT
mappings and address changes need no further sockets. The price is two wake-ups for each received datagram where a real
network has one; [wake-ups.md](wake-ups.md) describes how they became cheaper.

The round-trip time of a pair is a hash of the seed and both hosts, mapped through the scenario's quantile function.
With region shares s, pairs within a region take the lowest Σs² of the quantiles, so all pairs together keep the
scenario's distribution and no process needs a table. The result does not obey the triangle inequality, so it can
misjudge a forwarder that was chosen for being near.

The preload bypasses loss and the uplink. The first version bypassed latency too; we restored it before any run, because
peers would start the measurement with timeouts learned on a link without delay.

## The NAT model against Linux

`go test -tags kernelnat -run Kernel -v ./internal/testnet/link` sends one probe sequence through the model and through
nftables in three network namespaces.

| Probe | `port_restricted` | `masquerade` | `symmetric` | `masquerade fully-random` |
|---|---|---|---|---|
| A reply passes | yes | yes | yes | yes |
| Another port, or another host, passes | no | no | no | no |
| A second destination sees the same port | yes | yes | no | no |
| An outbound packet refreshes the mapping | yes | yes | yes | yes |
| An idle mapping expires | yes | yes | yes | yes |
| An inbound packet refreshes the mapping | **no** | **yes** | **no** | **yes** |

The model keeps the stricter behaviour in the last row, which RFC 4787 permits.

One real behaviour is missing. The router above drops unsolicited packets to itself. With an input policy of `accept`,
plain `masquerade` gave the second destination a different port after that host had sent an unsolicited packet: the
router then acts as a symmetric NAT towards it. Hole punching would therefore look better in the model than it is.
Full-cone NAT and the table limit were not compared with the kernel.

## Cost

Real processes on 32 shared AMD EPYC cores, single runs of `open_network.toml --peers 200`, before the socket used raw
system calls. Other jobs saturated the machine during the preload.

| Quantity | Measured |
|---|---|
| Proportional set size of a one-slot peer | p50 7.8 MB, maximum 10.2 MB |
| CPU of a peer, at 18.4 datagrams/s sent on average | p50 0.72% of a core |
| Threads of a peer (`GOMAXPROCS=1`), and of the runner | 6 and 29 |
| Start and exit of a child without work, part of a cold lookup's latency | 13 ms |
| Preload of 33,400 records into groups of 64 | 175 s; 40% of the peers' CPU samples verify signatures |

We designed against the cost of the delay queue and guessed wrong. Under steady load the emulated read path had 9% of
the CPU samples, system calls included. The Go runtime's monitor thread had 42%, and 157 of one peer's 209 context
switches per second, because every ordinary system call wakes it. `eventloop.NewSocket` now avoids that, in the
product and in the emulation.

The runner would need one thread for each child if it blocked in `Wait`. It waits for the end of the child's output
pipe first, which the network poller handles.

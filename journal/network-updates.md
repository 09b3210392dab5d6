# Network file updates and capabilities

A shipped `network.toml` could not change, a key replacement cut off every client with the original file, and a feature
had to be turned on in all copies in the right order.

## How an update travels

| Option | Assessment |
|---|---|
| In every proof | About 300 bytes in each route, and a change of a stored format. Not built |
| In route replies | A client with cached routes asks for none, so it would miss a revocation. Not built |
| A request before the first lookup | One more round trip. Not built |
| A small request beside the first three calls | Chosen. In simulation, a cold lookup with a revoked key in its file needs no further round trip |

We first assumed that three peers would include an honest one. A test with a forged route showed otherwise: such a client calls only the thief's
peers. It now sometimes asks a bootstrap peer too.

The simulator and the fault campaign share one fixed network among their nodes, so they omit these requests. Real processes send them.
Adding them to the node tests changed the traces, and five tests failed at some point. On 12 seeds, at least one of those five fails
on 4 seeds without the requests and on 5 with them.

## A moved supervisor

The old rule resumed sampling at one peer for every 10 slots, where colluders could be half of the registry. A higher threshold would stop
lists for 12 hours after a real loss. Health probes tell the two cases apart: a member that answers but is not registered has not found the supervisor.

We expected probes to be a neutral sample. If only the address changes, they are not: the transport follows the supervisor, so a
probed member registered. A test with 8 of 40 peers that knew the address showed it. A peer now asks for its puzzle only at the configured
address. The alternative, a flag in the reply to a probe, would be wrong for a supervisor with several addresses.

The wait also ended after 12 hours, however few were registered. It now continues while two thirds of the running members are missing, so
colluders are at most about 15% of the registry. One third would stop lists for good in a small ring whose members cannot register.

## Who activates a feature

Members could vote on it in their reports, but that changes a signed format and the rules for justifying a proposal. The supervisor already
sets the certificate lifetime in each list, and sees every registration. Safety does not depend on its count, because every build obeys the commit wait.
The price is that a feature stays as it is while the supervisor is down. Only deactivation causes an early list, so that members cannot
draw samples by changing what they advertise.

# Journal

Each entry records one decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its time, and may name
files that are now only in git history. The [manual](../README.md#manual) describes the present. Entries in *italics* are about designs that were replaced or rejected.

| Area | Entries |
|---|---|
| Groups and admission | [Group size](group-size.md), [placement](placement.md), [term length and transfer volume](transfer-volume.md), [growth](growth.md) |
| Agreement | [Reconfiguration](reconfiguration.md), [statements through collectors](statements.md), [linear membership traffic](membership-cost.md), [mass outages](mass-outages.md), [short lists](short-lists.md), [failing disks and replayed exits](failing-disks-and-replays.md) |
| Handoff | [Checkpoints](checkpoint.md), [joint acknowledgements](joint-acknowledgements.md), *[pairwise reconciliation](reconcile.md)*, *[its cost](handoff-cost.md)*, *[its quota](transfer-quota.md)* |
| Recovery | [Time to recover](storm-recovery.md), [without an operator](last-resort-recovery.md), [partial votes](partial-votes.md), [even partitions](partition-cost.md), [races with resizing](recovery-and-resizing.md), [ranges that never converged](campaign-failures.md), [restart of all processes](restart.md) |
| Quorum reads | [Rounds and searches](quorum-reads.md), [delegation](delegation.md), [retired routes](retired-routes.md), [first lookups](first-lookups.md), [hot keys](hot-keys.md), [the tail in a storm](storm-tail.md), *[direct or forwarded](read-path.md)*, *[designs that were not built](rejected-read-designs.md)* |
| Certified reads | [Design and measurements](certified-reads.md), [long lapses](long-lapses.md), [the production ring](production-lookups.md), [review](certified-review.md), *[other signatures and time checks](rejected-certificate-designs.md)* |
| Writes and records | [Order of writes](write-order.md), [shared lists](shared-lists.md), [failing writes](write-failures.md), [watches](watches.md), [expiry](expiry.md), [network time](network-time.md), [revocation](revocation.md), [tombstones](tombstones.md) |
| Overload | [One policy](overload-policy.md), [read window](read-window.md), [retry delay](retry-delay.md), [congested uplinks](congested-uplinks.md), *[the first collapse](overload.md)*, *[load shedding](load-shedding.md)*, *[remedies that did not work](rejected-overload-remedies.md)* |
| Transport | [No handshake](transport.md), [datagram version 4](datagram-version-4.md), [hole punching](hole-punching.md), [reachability](reachability.md), [NAT mappings](nat-mappings.md), [blocked UDP](udp-block.md) |
| Processor time | [Wake-ups](wake-ups.md), [signatures](signatures.md), [one-core machines](one-core-machines.md), [profile with certified reads](processor-profile.md) |
| Storage | [The log](store.md), [damage and restores](damage-and-restores.md) |
| Supervisor | [Genesis load](genesis-load.md), [600,000 peers](supervisor-at-production-size.md), [range health](range-health.md) |
| Deployment | [Interfaces](application-interfaces.md), [network file updates and capabilities](network-updates.md) |
| Test tools | [Simulator](simulator.md), [its processor model](cpu-model.md), [simulation at scale](scale.md), [link emulation](link-emulation.md), [several machines](machines.md), [merging their results](gathering.md), [other DHTs](comparison.md) |
| Checks and reviews | [Promise check](promise-check.md), [tests of agreement](agreement-tests.md), [what a passing run proves](runner-verdicts.md), [reviews](reviews.md), [design review](design-review.md) |
| Earlier measurements | [Baseline](baseline.md), [repeated measurements](measurements.md), [scenario runs](scenario-runs.md) |

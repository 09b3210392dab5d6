# Journal

Each entry records one decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its time, and may name
files that are now only in git history. The [manual](../README.md#manual) describes the present. Entries in *italics* are about designs that were replaced or rejected.

## Design decisions

Read these first. They explain why Pollen has its present form.

| Decision | Entries |
|---|---|
| Groups have 64 members and tolerate 21 colluders | [Group size](group-size.md), [limits of the fault model](limits-of-the-fault-model.md) |
| Groups fill their slots from random samples, and every slot rotates | [Placement](placement.md), [vacancy queues](vacancy-queues.md) |
| A group decides its own successor by Byzantine agreement | [Reconfiguration](reconfiguration.md), [statements through collectors](statements.md) |
| A handoff passes a signed Merkle root, and writes continue meanwhile | [Checkpoints](checkpoint.md), [joint acknowledgements](joint-acknowledgements.md) |
| One pure function says when a member may vote | [One rule for votes](vote-permission.md) |
| Each configuration names one orderer of its recovery | [One named orderer](named-orderer.md), [early orders](early-orders.md), [partial votes](partial-votes.md) |
| One operation, signed by the root key, moves, repairs and restores ranges | [Resets](resets.md), [the write fence as a lease](write-lease.md) |
| Every read asks a quorum, and depends on no clock | [Why certified reads went](certified-reads-removed.md) |
| Reads share their rounds, and votes carry MACs | [Shared rounds](shared-rounds.md), [vote format](vote-format.md) |
| Peers keep entry points for every group, instead of routing hop by hop | [The directory](directory.md) |
| Promises order writes, in place of clocks | [Promises](promises.md), [one leader for each round](write-leader.md) |
| Tombstones are never forgotten | [Tombstones](tombstones.md) |
| Inboxes and accounts are sets of ordinary records | [Inboxes](inboxes.md), [accounts](accounts.md) |
| The transport has no handshake, and addresses are hints | [No handshake](transport.md), [addresses as hints](addresses-as-hints.md) |
| One policy handles overload | [One policy](overload-policy.md) |
| The store is a checksummed log, and a restored peer takes a new identity | [The log](store.md), [damage and restores](damage-and-restores.md) |
| Several supervisors share the work without agreement | [Several supervisors](several-supervisors.md) |
| The daemon and the simulator run the same code | [Simulator](simulator.md) |

## All decisions and measurements, by area

| Area | Entries |
|---|---|
| Groups and admission | [Group size](group-size.md), [placement](placement.md), [vacancy queues](vacancy-queues.md), [limits of the fault model](limits-of-the-fault-model.md), [term length and transfer volume](transfer-volume.md), [growth](growth.md), [full groups in public networks](full-groups.md) |
| Agreement | [Reconfiguration](reconfiguration.md), [statements through collectors](statements.md), [linear membership traffic](membership-cost.md), [mass outages](mass-outages.md), [short lists](short-lists.md), [failing disks and replayed exits](failing-disks-and-replays.md) |
| Handoff | [The cost of keeping groups alive](group-upkeep.md), [what an epoch costs](handoff-overhead.md), [write debt](write-debt.md), [checkpoints](checkpoint.md), [joint acknowledgements](joint-acknowledgements.md), *[pairwise reconciliation](reconcile.md)*, *[its cost](handoff-cost.md)*, *[its quota](transfer-quota.md)* |
| Recovery | [One named orderer](named-orderer.md), [early orders](early-orders.md), [Time to recover](storm-recovery.md), [within 15 s](fast-recovery.md), [without an operator](last-resort-recovery.md), [partial votes](partial-votes.md), [even partitions](partition-cost.md), [a slow handoff that became a recovery](stopped-range.md), [races with resizing](recovery-and-resizing.md), [ranges that never converged](campaign-failures.md), [restart of all processes](restart.md) |
| Restores and upgrades | [Disk format 3, and the end of accepted backups](disk-format-3.md), [the write fence as a lease](write-lease.md), [one rule for votes](vote-permission.md), [resets](resets.md), [exports and the loader](export-and-loader.md), [their first independent test](reset-faults.md) |
| Quorum reads | [Shared rounds](shared-rounds.md), [the tail of one read](read-tail.md), [rounds and searches](quorum-reads.md), *[delegation](delegation.md)*, [retired routes](retired-routes.md), [first lookups](first-lookups.md), [the directory](directory.md), [routes by anti-entropy](route-sync.md), [logins](logins.md), [hot keys](hot-keys.md), [updates of a hot key](updates-of-a-hot-key.md), [the tail in a storm](storm-tail.md), [an independent test](attacks-on-lookups.md), *[direct or forwarded](read-path.md)*, *[designs that were not built](rejected-read-designs.md)* |
| Certified reads, removed | [Why they went](certified-reads-removed.md), *[design and measurements](certified-reads.md)*, *[against quorum reads](certified-against-quorum.md)*, *[long lapses](long-lapses.md)*, [the production ring](production-lookups.md), *[review](certified-review.md)*, *[other signatures and time checks](rejected-certificate-designs.md)* |
| Writes and records | [Promises](promises.md), [one leader for each round](write-leader.md), [bulk writes](bulk-writes.md), [the review of their proof](proof-review.md), [attacks on them](attacks-on-writes.md), [dropping them](covered-promises.md), [prepares under overload](writes-displace-lookups.md), *[order of writes by clocks](write-order.md)*, [shared lists](shared-lists.md), [conditional writes and Update](conditional-write-api.md), [failing writes](write-failures.md), [watches](watches.md), [their batched checks](watch-checks.md), [expiry](expiry.md), [network time](network-time.md), [revocation](revocation.md), [tombstones](tombstones.md) |
| Applications | [Inboxes](inboxes.md), [accounts](accounts.md), [forgetting expired blobs](expired-blobs.md), [an independent test](attacks-on-inboxes.md), [merged floods](overfull-inboxes.md), [a second test](attacks-on-applications.md) |
| Overload | [One policy](overload-policy.md), [reads under a general overload](reads-under-overload.md), [pauses](pauses-by-outcome.md), [a slow network](delay-floor.md), [a healed partition](healed-partition.md), [a partition that ends without an epoch](partition-without-an-epoch.md), [the capacity of the uplink](uplink-capacity.md), [read window](read-window.md), [retry delay](retry-delay.md), [congested uplinks](congested-uplinks.md), *[the first collapse](overload.md)*, *[load shedding](load-shedding.md)*, *[remedies that did not work](rejected-overload-remedies.md)* |
| Transport | [No handshake](transport.md), [datagram version 4](datagram-version-4.md), [hole punching](hole-punching.md), [reachability](reachability.md), [addresses as hints](addresses-as-hints.md), [queues at relays](relay-queues.md), *[stalls](transport-stalls.md)*, [field faults](field-faults.md), [NAT mappings](nat-mappings.md), [blocked UDP](udp-block.md) |
| Processor time and memory | [Vote format](vote-format.md), [tuning](processor-tuning.md), [memory](peer-memory.md), [reads beside commits](reads-beside-commits.md), [wake-ups](wake-ups.md), [signatures](signatures.md), [one-core machines](one-core-machines.md), [profile with certified reads](processor-profile.md) |
| Storage | [The log](store.md), [damage and restores](damage-and-restores.md) |
| Supervisor | [Several supervisors](several-supervisors.md), [genesis load](genesis-load.md), [600,000 peers](supervisor-at-production-size.md), [range health](range-health.md) |
| Deployment | [Interfaces](application-interfaces.md), [network file updates and capabilities](network-updates.md) |
| Scale | [Where the time goes at full size](where-the-time-goes.md), [reads](reads-on-saturated-machines.md), [copies](copies-on-saturated-machines.md) and [logins](logins-on-busy-machines.md) on saturated machines, [the cost of writes](write-cost.md), [the most popular key](most-popular-key.md), [the ladder](ladder.md), [a healed partition](healed-partition.md), [slots per peer](slots-per-peer.md), [copies behind lookups](copies-behind-lookups.md), [the production ring in a storm](production-storm.md) |
| Test tools | [Fast tests](fast-tests.md), [simulator](simulator.md), [its processor model](cpu-model.md), [simulation at scale](scale.md), [sampled groups under their whole load](whole-load.md), [the runner's figures](runner-measurements.md), [link emulation](link-emulation.md), [several machines](machines.md), [merging their results](gathering.md), [other DHTs](comparison.md) |
| Structure | [Splitting `group`, and the size of the product](planner-and-size.md) |
| Checks and reviews | [Promise check](promise-check.md), [an independent check of the redesigned system](final-verification.md), [attacks on shared rounds and write leaders](attacks-on-rounds.md), [on supervisors, repair and hints](attacks-on-supervisors.md), [on resets, recoveries and copies](attacks-on-recoveries.md), [on the last changes of handoffs, partitions and reads](attacks-on-the-last-changes.md), [10,000 seeds on the final product](final-campaign.md), [writes and resets in the campaign](campaign-writes-and-resets.md), [tests of agreement](agreement-tests.md), [what a passing run proves](runner-verdicts.md), [reviews](reviews.md), [design review](design-review.md), [review of changed tests](review-of-test-changes.md), [scenarios against the previous release](scenario-comparison.md) |
| Earlier measurements | [Baseline](baseline.md), [repeated measurements](measurements.md), [scenario runs](scenario-runs.md) |

## Bugs

Each entry says who found a bug, its cause, the fix with its cost, and the attempts that failed. IDs such as U13 are those of the list of known bugs at 770dcd6.

- [An abandoned put is signed after its caller saw it fail](abandoned-put.md)
- [An acceptance outlived a rollback, and silenced peers at the next upgrade](acceptance-after-rollback.md)
- [Accepted directories displaced a newer group, and its saved writes were lost](accepted-directories-displace-a-newer-group.md)
- [A backup that was unpacked over its directories was corrupt](backup-unpacked-over-a-longer-log.md)
- [Ballots made deletions fail in a nearly full range](ballots-in-a-full-range.md)
- [Six campaign seeds fail, and recoveries are slow, after shared rounds](checks-after-shared-rounds.md), and [their causes](handoff-between-supervisors.md)
- [Five campaign seeds fail after the redesign of writes and resets](seeds-after-the-redesign.md)
- [A degraded half took its healthy sibling down](merge-with-a-degraded-half.md)
- [A client returns a blob, and later "not found" (U22)](blob-then-absent.md)
- [A blob with a lifetime asked an unavailable range for the time](blob-time-query.md)
- [A power loss damaged the route cache and the saved port](caches-after-power-loss.md)
- [The campaign excused the product's own faults (K5, K42)](campaign-excuses.md)
- [A replaced group kept certifying (U8)](certificate-threshold.md)
- [Peers behind NAT claimed to be public while their relays were down](claim-without-relays.md)
- [Compaction filled the disk (U33)](compaction-space.md)
- [`If-Match` is not atomic (K11)](conditional-writes.md)
- [A daemon failed at every start (U32)](crash-loops-after-damage.md)
- [One unavailable range failed batches and delayed watches (U36)](dead-range-holds-shared-slots.md)
- [The default read depends on no clock (U8, U9, K7)](default-read.md)
- [The last public peer throttled itself to 8 kB/s](departed-references.md)
- [Nobody could test the reachability of a peer in a small network](dial-back-from-a-new-port.md)
- [A supervisor trusts the directory from which it was moved](directory-that-the-supervisor-has-left.md)
- [A member that is restored from a disk image votes for old versions (K2)](disk-image-restores.md)
- [Writes while the members' clocks disagree](disputed-network-time.md)
- [Frames embedded in a value (K9)](embedded-frames.md)
- [Equal clocks on both sides of the 4 s limit lost their order](equal-clocks-at-the-limit.md)
- [Former members kept a reopened range and its expired values (U46)](erasure-after-reopening.md)
- [Honest members accepted the expired value of a paused put](expired-value-after-a-refusal.md)
- [Wrong clocks decided expiry and erasure (K8)](expiry-majority.md)
- [A dead range delayed reads of healthy ones (U36, witnesses)](failed-witness-group.md)
- [A failed put replaces a later saved write (U13)](failed-write-order.md)
- [Reads failed above 50 a second whenever certificates could not answer (U37)](fallback-limit.md)
- [Restarted firewalled peers claimed to be public (U26)](firewalled-peer-claims-address.md)
- [Floods from many addresses, and requests to aggregators (K26, K27)](floods-and-amplification.md)
- [A restored supervisor let a recovered arbiter order a conflicting successor](forgotten-reservation.md)
- [Colluders that had left a group could certify beside its recovery](former-members-certify.md)
- [Frequent puts of one name time out](frequent-puts-of-one-name.md)
- [A group without reachable members was lost for good](group-without-reachable-members.md)
- [Health said `ok` while no client could reach a group](health-without-client-entry.md)
- [A hung disk was reported as healthy (U45)](hung-disk-health.md)
- [A failed put inherited the lead of a fast device's failed record](inherited-lead.md)
- [A recovered arbiter forgot its order (U6)](inherited-order.md), [and still could](forgotten-orders.md), [as could a new split](replayed-request.md)
- [A supervisor that reached few peers shrank a healthy group](isolated-supervisor-lists.md)
- [JavaScript reported a blob as saved after its lifetime](javascript-blob-lifetime.md)
- [The JavaScript client believes another program (U23)](javascript-foreign-port.md)
- [One unavailable address fails the rest of a long JavaScript batch](javascript-long-batch.md)
- [One malformed address failed a whole JavaScript batch](javascript-malformed-address.md)
- [A JavaScript revocation overtakes earlier puts](javascript-revocation-order.md)
- [A JavaScript call overruns its timeout while it reads the data directory](javascript-timeout-files.md)
- [A JavaScript watch stays unavailable after a lost version](javascript-watch-after-a-lost-version.md)
- [`replace-key` destroyed the key of another network](keys-of-another-network.md)
- [A truncated large value looks complete over HTTP/1.0 (U24)](large-value-over-http-1-0.md)
- [A client's large values make its small puts time out (U47)](large-values-starve-puts.md)
- [Health was late after a restart, and wrong after a recovery (K36)](late-and-wrong-health.md)
- [A certified read fell back after the promised 2 s (K32)](late-fallback.md)
- [A peer from after the backup stopped a restored network](later-peer-after-restore.md)
- [A failed put inherited the lead of unused reservations](lead-of-an-unused-reservation.md)
- [A put was reported as saved after it had expired in its commit wait](lifetime-in-commit-wait.md)
- [A put with a lifetime is saved already expired (U14)](lifetime-saved-expired.md)
- [A list from another side of a partition shrank a group](list-from-another-side.md)
- [Tests that were loosened after a failure (K40)](loosened-tests.md)
- [A client with a lossy link could not read from a bare quorum](lossy-link-and-bare-quorum.md)
- [A power loss hid a restore in place](marker-after-a-power-loss.md)
- [A client's minimum version blocked a key (U30)](minimum-version-without-record.md)
- [A partition let the arbiter and the supervisor each recover one side (U1)](minority-recovery.md)
- [Groups with members of 770dcd6 were not recovered](mixed-version-recovery.md)
- [Public members throttled each other to 8 kB/s in a recovery](mutual-throttling.md)
- [Members without evidence ended the wait of a replaced quorum](newcomers-of-a-replaced-quorum.md)
- [Old members served beside a reopened range (U17)](old-members-after-reopening.md)
- [Colluders can use an old origin, and a group can ignore its order (K31)](old-origins-and-ignored-orders.md)
- [The unreachable minority got the range in a one-way partition (U3)](one-way-partition.md)
- [`ring recover` counted the promises of the wrong configuration](operator-threshold-of-another-size.md)
- [A key revocation stranded a recovery order that lacked promises](order-of-a-revoked-key.md)
- [Overload and the 2 s promise: what stays open (K14, K15, K16, K33)](overload-limits.md)
- [A stall of 4 s made a client pause for 20 s more](pause-after-a-stall.md)
- [Without bootstrap peers, a peer that had missed a key replacement stayed cut off](peer-misses-key-replacement.md)
- [A peer that had missed a new key and a new bootstrap list stayed cut off](peer-that-missed-a-key-and-its-bootstrap-list.md)
- [A planned key replacement failed lookups for 5 minutes (U25)](planned-key-replacement.md)
- [A probe kept the timeout of one peak of the load](probe-timeout-at-a-load-peak.md)
- [CI checked the promises only with quorum reads and without partitions (K39)](promise-check-in-ci.md)
- [A recovery could make a proof that nobody can decode](proof-too-long-after-recoveries.md)
- [A claim after an outage of all relays came too late, or lasted for good](provisional-claims.md)
- [A put went without its ballot if that range was full](put-without-its-ballot.md)
- [A read that spans a recovery waits until its timeout](read-across-a-recovery.md)
- [A retry never fetched the newer version (K12)](read-never-fetches-newer-version.md)
- [`/health/ready` succeeded before the peer voted](ready-before-catch-up.md)
- [Records of an era that a restore had undone stopped the range](records-of-an-undone-era.md)
- [Seven recoveries in a row did not activate](recoveries-that-never-activate.md)
- [A restarted supervisor ordered no recovery, and waited for client-only peers (U28)](recovery-after-restart.md)
- [After eight failed recoveries a range never served again (U7)](recovery-chain.md)
- [A recovery tolerates 11 colluders instead of 21 (K6)](recovery-fault-limit.md)
- [`ring recover --promises N` could not repair a restored minority](recovery-of-a-restored-minority.md)
- [A restored supervisor reported a stuck recovery as healthy](recovery-that-never-ends.md)
- [A relative `cache_dir` starts at the working directory](relative-cache-directory.md)
- [A relay reveals the address of a linked peer (K28)](relay-reveals-addresses.md)
- [`ring reopen` discarded a recoverable range, or took effect late (U16)](reopen-discarded-recoverable-range.md)
- [A reopening took effect before the members had noticed their silence](reopening-before-members-notice.md)
- [After a key revocation, a reopening discarded a recoverable range](reopening-before-the-first-list.md)
- [A repeated reservation made a mixed arbiter exhaust its list](repeated-reservation.md)
- [Replayed nonces made certified reads fall back](replayed-nonces.md)
- [The next sequence went back after a restart](reservation-after-restart.md)
- [Restarted survivors of a recovery waited for the newcomers' copies](restart-during-recovery-copies.md)
- [Restarted survivors of a recovery refuse writes in a supervisor outage](restarted-survivors-wait.md)
- [A backup from just before a rollback to 770dcd6 passed as the original](restore-after-rollback.md)
- [An old client's update stopped a restored network (U31)](restore-and-network-updates.md)
- [Wrong clocks kept a restored network from serving](restore-beside-wrong-clocks.md)
- [Restores that were missed, and changes that were taken for one (K17, U11)](restore-detection-marker.md)
- [A restore that undoes a reopening blocks keys at running clients](restore-undoes-reopening.md)
- [A restored arbiter recovered no neighbour without the supervisor](restored-arbiter.md)
- [A restored member contradicts itself (K1, U10, K13, U29)](restored-member-identity.md)
- [Restored spares joined an abandoned configuration](restored-spares-join-abandoned-group.md)
- [A restored supervisor left a stalled handoff without advice](restored-supervisor-advice.md)
- [A member of a thief's group used its revoked route again](revoked-route-after-restart.md)
- [A range was recovered twice after a supervisor outage or restore (U4)](rival-orders.md)
- [Moving peers one by one cost the quorum](rolling-move.md)
- [Very slow disks turned a rotation into a recovery (U40)](rotation-on-slow-disks.md)
- [Only the supervisor knew a group that had lost all its reachable members](route-offers.md)
- [`Saved` returned just before `SavedAt`](saved-before-saved-at.md)
- [A saved update hid the hosts of the shipped file](saved-update-hid-shipped-hosts.md)
- [A supervisor restored from before genesis created a second ring](second-ring.md)
- [Members that fell silent together were evicted one by one (K41)](seed-dependent-outage-test.md)
- [Two records with one sequence are both saved (U20)](sequence-saved-twice.md)
- [An expiry check was shed with a hot key (K20)](shed-expiry-check.md)
- [Lookups wait while a group is short of a quorum (K18, K19, U39)](short-of-a-quorum.md)
- [A partition that hides all other peers shrinks a group](shrink-in-a-partition.md)
- [A partition shrank a group of 64 to its bridges or its spare peer (U2)](shrinking-recovery.md)
- [A ring of several groups with 33 to 42 peers stayed unavailable (U27)](shrinking-ring.md)
- [A steady HTTP reader is disconnected (U50)](slow-http-reader.md)
- [A slow new member cost the quorum (K19)](slow-new-member.md)
- [Small networks demand work below 4,000 keys for each peer (U51, open)](small-network-capacity.md)
- [`verifyRecord` accepted an owner for which anyone can sign](small-order-owner.md)
- [A restored memory snapshot could repeat nonces (K30)](snapshot-repeats-nonces.md)
- [Known peers were unreachable after a new default route (U35)](source-address-after-route-change.md)
- [Restored spares refused to join the recovery of a restored minority](spares-of-a-restored-minority.md)
- [The loser of two conditional writes got 503](stalled-conditional-write.md)
- [Frequent puts starved a condition that always holds](starved-conditional-write.md)
- [Colluders selected a successor in an even partition (U5)](steered-candidates.md)
- [The stolen-key procedure left ranges unavailable (U15)](stolen-key-lost-ranges.md)
- [A key replacement kept a stolen key (U43)](stolen-prepared-key.md)
- [A stolen transport key impersonated a quorum (K24)](stolen-transport-key.md)
- [A store served another network, or two daemons (U34)](store-of-another-network.md)
- [One address filled the call table, or saturated a member (U42)](stranger-exhausts-calls-and-processor.md)
- [A majority stays unavailable if its successor has lost its own (K4)](successor-without-majority.md)
- [A group chose a successor without any reachable member](successor-without-reachable-members.md)
- [A superseded write becomes the latest version (U19)](superseded-write-outcome.md)
- [The supervisor bound loopback, and SIGHUP ended the daemons (U48)](supervisor-bind-and-sighup.md)
- [One departure stopped the copies of a minority recovery](survivor-leaves-during-copies.md)
- [A test lost its supervisor's port (K41)](test-port-race.md)
- [Tests that failed on other seeds (K41)](tests-that-failed-by-chance.md)
- [Writes with a lifetime never finished on a slow uplink](time-queries-on-a-slow-uplink.md)
- [A burst of writes with an expiry crashes the client](time-query-burst.md)
- [Tombstones filled a range (U41)](tombstone-backlog.md)
- [A tunnelled datagram exceeded the minimum MTU of IPv6 (K37)](tunnel-mtu.md)
- [A long supervisor outage loses ranges (K10)](turnover-without-supervisor.md)
- [Tombstones and injected records grow without a limit (K22, K25)](unbounded-growth-of-a-range.md)
- [A client on a forged route could miss a revocation for any time (K29)](unbounded-revocation-delay.md)
- [A supervisor that reached both sides of a partition stopped ranges](unprovable-order.md)
- [Saved writes are unreadable after an overload (K3)](unreadable-writes-after-overload.md)
- [Failures without a test (U52, K35, K23, K34)](unreproduced-failures.md)
- [A new key did not spread while the only group was lost](update-without-running-members.md)
- [The upgrade discarded the identities of repaired stores (U12)](upgrade-of-repaired-stores.md)
- [Puts that waited behind abandoned ballots blocked other names](wait-holds-write-window.md)
- [A restored supervisor ended its wait before the peers could reach it](wait-of-a-restored-supervisor.md)
- [The idle traffic of a watch grows (U49)](watch-idle-traffic.md)
- [A watch vouched for an old state for minutes (U18)](watch-keeps-old-state.md)
- [Ended watches counted against the quota (U44)](watch-quota.md)
- [A watch asked for the time without a pause](watch-time-query-loop.md)
- [Certified reads time out beside a wide watch when few members are public](wide-watch-on-few-uplinks.md)
- [Stale certified reads after a pause (U9, K7)](witness-threshold.md)
- [Proof of work blocked the whole process](work-blocks-event-loop.md)
- [A signed write after a revocation is reported as saved (U21)](write-after-revocation.md)
- [Puts for a dead range saturate the client (U36)](write-queue-dead-range.md)
- [Uploads stay slow and queued puts fail after an outage (U38)](writes-after-outage.md)
- [Writes are refused for minutes after the supervisor returns (K21)](writes-after-the-supervisor-returns.md)
- [A quorum that returned after a reopening or a restore saved writes that were lost (U17)](writes-of-a-returning-quorum.md)
- [An upper half yielded although it could not confirm that](yield-after-a-plan.md)

## Bugs of 078f0318

N, J and T are the IDs of the list of known bugs at that commit. Entries without one are later finds.

- [N1: a discard of one range destroyed its neighbours](reset-widens-loss.md)
- [The campaign found none of N1 to N17](overlaps-in-the-campaign.md)
- [N2: an archive's era discarded running ranges](reset-era-from-archive.md)
- [N3: a discard destroyed a group that had returned](reset-discards-returning-group.md)
- [N4: a reset without flags revived a replaced group](reset-revives-replaced-group.md)
- [N5: a rollback ignored slow survivors](reset-ignores-slow-survivors.md)
- [A mistaken discard was final (the remedy for N6)](undoing-a-discard.md)
- [N6: a partition passes for a loss](reset-partition-passes-for-loss.md)
- [Inbox entries from after a restore vanished (N7, T1)](inbox-entries-after-a-rollback.md)
- [N7 to N9, N6: five bugs in the new eras](regressions-of-eras.md)
- [A device that was revoked after a restore still wrote (N8)](revocation-after-a-rollback.md)
- [Running clients returned values that a restore had lost (N9)](lost-versions-in-running-clients.md)
- [N10: a Get joined a read that already had its votes](get-joins-a-read-with-votes.md)
- [N11: a read during `DeleteAccount` returned a replaced value](read-during-account-deletion.md)
- [N12: a revoked device saved writes after overlapping changes](revoked-device-after-overlapping-changes.md)
- [N13 and N14: devices signed under control records that were not saved](unsaved-control-records.md)
- [N15: a restarted member acknowledged what only the page cache held](failed-fsync-then-restart.md)
- [A group ran out of candidates beside spare peers (N16)](list-without-running-candidates.md)
- [N17: a failed `CreateInbox` replaced the limits of a later one](order-of-inbox-limits.md)
- [N18: an interrupted `CreateInbox` took effect without "outcome unknown"](interrupted-create-inbox.md)
- [N19: a command reported a plain failure for a saved write](saved-change-without-output.md)
- [N20: JavaScript calls read their input after they had returned](javascript-copies-its-input.md)
- [N21: a watch stayed outdated for 72 s without "unavailable"](watch-trusted-a-lagging-member.md)
- [N22: a lagging receiver of an inbox watch got an acknowledged entry](lagging-inbox-receiver.md)
- [N23: the example messenger lost unread messages with a lost device](example-lost-unread-messages.md)
- [A peer beyond its quota replaces one named member (N24, issue 50)](substitutes.md)
- [One address took the majority of a group (N24)](one-address-takes-a-group.md)
- [Dial orders isolated a home peer and stopped registrations (N25, N26)](dial-orders.md)
- [One faulty gateway took all destinations of a client without UDP (N27)](gateway-captures-destinations.md)
- [N28: one colluder lengthened its group's proof](lengthened-proofs.md)
- [N29: three members padded every shared read](padded-round-replies.md)
- [The silent identities of one address stopped all lists (N30)](silent-identities-stop-lists.md)
- [A peer kept the weight of addresses that it had lost (N31)](weight-of-a-lost-address.md)
- [A stranger set a peer's upload rate and timeouts (N32)](calls-back-to-strangers.md)
- [N33, J10: an edit of an outdated network file reinstated a revoked key](edit-of-an-outdated-network-file.md)
- [N34: a restore created a group below `min_group_size`](reset-below-minimum-size.md)
- [Peers on routed private addresses were unreachable after the fix of N35](routed-private-peers.md)
- [Strangers withdrew addresses, filled gateways and named loopback ports (N35)](mappings-streams-and-addresses-of-strangers.md)
- [A burst of honest connections was closed after the fix of N36](burst-of-api-connections.md)
- [Connections without a token took memory and delayed health checks (N36)](connections-without-a-token.md)
- [Traffic to silent peers (N37)](silent-peers.md)
- [A recovery exhausted its list, and then neither wrote nor ordered (N42)](recovery-exhausts-its-list.md)
- [An unusable list blocked the next one for 3 minutes (N43)](unused-list-delays-the-next.md)
- [A restarted supervisor signed no list for 12 hours in a ring with many slots for each peer (N44)](refill-of-a-deep-ring.md)
- [N46: a merged group has no candidate list (open)](merged-group-without-a-list.md)
- [N47 to N50, N52, N54, N58, N66: open bugs of long copies, links and health](open-copy-and-link-bugs.md)
- [N51: a plain reset sealed a range, and could not finish](reset-seals-and-fails.md)
- [Popular keys failed in a storm (N54)](popular-keys-in-a-storm.md)
- [N55: `ReceiveEntries` never drained a backlog that outlasted its deadline](receive-never-acknowledged.md)
- [N56: an inbox listing congested the downlink with its own repetitions](listing-flooded-its-downlink.md)
- [N57: the download of a large value timed out while data arrived](download-timed-out.md)
- [N58: a batch of full blobs waited for a timeout](blob-batches.md)
- [N59: `pollen inbox acknowledge` never finished a rotation](command-never-rotated.md)
- [N60: calls on many records had a fixed deadline](timeouts-count-from-progress.md)
- [N61: an account's allowance counted rewritten names, and was not renewed](account-allowance.md)
- [Expired blobs read "unavailable" in a range that was once discarded (N62)](expired-blob-after-a-discard.md)
- [N63: concurrent edits of the network file lost one](concurrent-network-edits.md)
- [N64: files needed chmod, and arguments lost bytes](chmod-and-argument-bytes.md)
- [N65: Ctrl-C stopped a spawned peer, and a write took a closed connection](javascript-signals-and-closed-connections.md)
- [N67: a job at the lowest priority slowed copies tenfold](low-priority-jobs-slowed-copies.md)
- [N68: four inputs at the edge of their range](four-edge-cases.md)
- [J2: a rollback went on without survivors that it could not read](reset-unread-survivors.md)
- [J5 and T18: lowering a capacity during appends made saved entries unlistable](lowered-inbox-capacity.md)
- [A conditional write could come between the receipts of coalesced JavaScript puts (J7)](coalesced-receipts.md)
- [J11: colluders' entries of a distant generation kept an inbox incomplete for good](entries-of-a-distant-generation.md)
- [A flood from 25 addresses stopped a group's writes (J12)](flood-of-writes.md)
- [Any client filled the snapshots, and a member had no budget (J16)](snapshots-and-member-budgets.md)
- [J22: a command behind a firewall sealed a healthy range](reset-behind-firewall.md)
- [Restored virtual machines (T3, T11, T22, J8): open](virtual-machine-generation.md)
- [T3: why a bare majority cannot tolerate 21 colluders](why-43-of-64.md)
- [A group shrank beside peers on probation (T5, T12)](shrink-beside-probation.md)
- [Never shrinking a group loses ranges (T5, T12, T21; open)](never-shrinking-groups.md)
- [T9: a replaced group saved writes that were lost](writes-of-a-replaced-group.md)
- [T9: the write-back retired the restored entries of an inbox](write-back-retired-restored-entries.md)
- [A supervisor that is restored during a reset grants no lease (open, from the fix of T10)](restore-during-a-reset.md)
- [T10 and T15: an outdated network file undid a reset](outdated-list-of-resets.md)
- [T12, T21: the campaign counts a shrunk group as an open bug](campaign-counts-shrunk-groups.md)
- [A signed put with a stale sequence was reported as saved (T13, T31)](unchecked-fresh-sequence.md)
- [T15: the reset of a rehearsal sealed the real network](rehearsal-sealed-production.md)
- [Wrong clocks of a majority erased live values at once (T16)](step-of-all-clocks.md)
- [A paused put replaces a live value by an expired one (T17, J6): open](paused-put.md)
- [T20, T21, T24: the campaign excused too much, and its seeds depended on the build](campaign-excuses-real-survivors.md)
- [T23: lookups timed out with "no query sent" after a range had recovered](read-window-pauses-outlast-their-cause.md)
- [T23: the production promise check after the fixes of lost data](production-check-after-the-fixes.md)
- [T27: the storm's upload test passed or failed by chance](storm-upload-test-by-chance.md)
- [C4: `revoke` ignored the account of `put` and `delete`](revoke-with-an-account-setting.md)
- [C5 and C6: "self" named different things in JavaScript's account calls](javascript-account-self.md)
- [C7: a JavaScript batch gave up on addresses that it had not read](javascript-batch-gave-up.md)
- [A conditional write of a revoked name reported a failed precondition](condition-on-a-revoked-name.md)
- [A minority of fast clocks gave one lock to two clients (core find 3)](minority-grants-lock-twice.md)
- [A minority of slightly wrong clocks set a put's lifetime (core find 2)](minority-sets-lifetime.md)
- [A range has two era numbers](two-era-numbers.md)
- [A replaced group that had missed a new supervisor key served for five minutes](reset-behind-a-new-key.md)
- [A reset that was killed between two files refused its rerun](reset-killed-between-two-files.md)
- [A restore found no group for ranges whose members all ran](restore-misses-running-groups.md)
- [A slow clock of the command dropped the survivors' records](reset-slow-clock.md)
- [A survivor that returned just before the commit of a rollback was not read](survivor-returns-before-the-commit.md)
- [After a move, CreateInbox timed out on an inbox with a backlog](create-inbox-with-a-backlog.md)
- [After its own outage, a client asks only a dead entry point (open)](dead-entry-point-after-an-outage.md)
- [An export from directories claimed more than it had](incomplete-export-of-directories.md)
- [Concurrent deletions hid a blob](coalesced-deletions-hide-a-blob.md)
- [Dead members slowed the confirmation of a restored supervisor](slow-confirmation.md)
- [Each epoch ended the pauses of an overloaded group's clients](epoch-ended-the-pauses-of-clients.md)
- [Larger batches made some bulk writes fail](bulk-write-regressions.md)
- [Members with full disks passed for gone](reset-full-disks.md)
- [Notifications amplified towards the relays that a subscriber names](notifications-amplify.md)
- [One `CreateInbox` took effect twice](create-inbox-applied-twice.md)
- [One address took all subscriptions of a member](subscriptions-of-one-address.md)
- [Open bugs of recoveries and merges](open-recovery-bugs.md)
- [The quota of an address let groups die beside running peers](quota-starves-groups.md)
- [The state of an old reset made a restore load nothing](reset-leftover-state.md)
- [Two JavaScript calls mishandled a peer that stops](javascript-and-a-stopped-peer.md)
- [What anybody can make a process do](unauthenticated-input.md)
- [What listings and cached control records carry between calls](state-of-listings.md)

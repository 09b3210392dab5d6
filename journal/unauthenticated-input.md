# What anybody can make a process do

**Problem.** The last round limited dial requests, and a model tester then stopped the supervisor with dial orders (N26). An audit had called the remaining handlers safe, and nothing kept its result.
So a model developer read every listener, datagram, frame and handler again. This page is the result of reading, except where a linked entry names a test.

**Decision.** `rpc.Handle` panics for a message that `handlerLimits` in `internal/network/rpc/limits.go` does not list, and the `Mux` drops messages without a handler. A new handler thus fails every test that starts its process.
The table states a limit and cannot prove it, and a second handler for a listed message passes.

**Considered.** One rate for each source and message in the `Mux` would enforce something everywhere. But relayed requests share the address of their relay, and a carrier address has hundreds of honest peers, so each rate
would be too high to protect or too low for a storm. The admission rule already refuses by source, and only under load.

Identities are free, so "anybody" includes any number of them. A *source* is an IPv4 address or an IPv6 /56.

## Listeners

| Listener | Who | Effect | Limit |
|---|---|---|---|
| UDP port | Anybody, spoofed too | Below | The socket's buffer. Work that has waited over 1 s is dropped |
| TCP port | Anybody | A stream and a circuit | 128, or 8,192 at a supervisor; 16 for a source once half are taken. [The largest source gives way](mappings-streams-and-addresses-of-strangers.md) |
| HTTP API | Local programs | Without the token: an error, a static file or a proof | [4,096 connections and 8 MiB](connections-without-a-token.md) |
| Metrics | Anybody who reaches it | A scrape or a health check | 64 connections, the largest address gives way; 10 runs a second for each path |

## Datagrams and envelopes

| Form | Who | Effect | Limit |
|---|---|---|---|
| Any | Anybody | Counts as proof that UDP works | **None** (N52) |
| Any well-formed | Anybody | A mapping behind NAT; a full table withdraws the address | 8 for a source, and 160 shared |
| Long | Anybody | A key derivation; a link if authentic | 250 a second for a source, and half the link table in all |
| Short with an unknown link, discover | Anybody | A header that is no larger | The same buckets |
| Response, identity | Whoever knows a pending exchange | Completes it, or one late sample of the delay | One for each call |
| Reset | Whoever knows a link ID | Long headers | One retransmission of each call |
| Probe | Anybody | An echo of one byte | The source's share of the upload |
| Addressed, to a gateway | Its clients | One datagram to an address in scope | 64 kB/s for a stream, and the source's share |
| Addressed, from a gateway | The gateway | A datagram with a claimed source in scope | [Confirms only a pin that the client created](gateway-captures-destinations.md) |
| Outbound | Anybody | An alias | 1,024; the circuits of one host are one source |
| Inbound | Whoever knows the circuit | A frame to its client | 64 kB/s for a stream |

## Frames

An identity gets 2,000 frames a second, and an unverified address three times its bytes.

| Frame | Who | Effect | Further limit |
|---|---|---|---|
| Message, request | Anybody | Reassembly, then the handler | One cache of fixed size for fragments, which all senders share |
| Reply, missing | The receiver of a call | Completes or repairs it | 16 repairs |
| Fetch | The requester | Fragments of a kept reply | None while a copy is in transit |
| Forward | Anybody | One datagram to a peer that has sent here | The source's share of the class that it names |
| Forwarded | Anybody | The inner datagram; a return path | Never nested. Charged to the relay's source |
| Offer, echo | Anybody | An echo; a verified address | The credit; the cookie |
| Low MTU, padding | Anybody | Smaller datagrams to that identity; credit | 16 kB of credit |
| Reset count | Anybody | One call back | [4 a second for a source](calls-back-to-strangers.md); it measures nothing |

## Messages

Replies that are not listed have no handler. "Admission" is the rule of `overload.Gate`: at a busy peer, a source beyond 4 kB/s is refused first.
A "known" sender is a supervisor or a member of a related configuration, which is [exempt for 128 kB/s](snapshots-and-member-budgets.md).

| Message | Who | Makes the receiver | Limit for a source |
|---|---|---|---|
| `ping`, `heartbeat`, `ipv6_address` | Anybody | Send a small reply, or nothing | Constant |
| `path_test` | Anybody | Send a full datagram | Admission |
| `introduction_request` | A verified address | Send two introductions to verified addresses | Admission |
| `introduction` | The current relay of that peer | Send one challenge in scope | 124 in 5 minutes, shared |
| `dial_request`, `dial_order` | A verified address; any direct one | Send an order; up to two dial-backs | [10 and 40 a second, and the credit](dial-orders.md) |
| `dial_back` | A chosen dialer with the nonce | Confirm its address | Two independent hosts must agree |
| `relay_request` | Anybody | Keep a client | 128; the largest source gives way |
| `network_revision` | Anybody | Verify and send signed updates | Admission |
| `route_request`, `referral_request`, `page_request`, `route_list_request` | Anybody | Send routes | Admission |
| `route_offer` | Anybody | Fetch and verify a route | Admission, and the source's share of calls |
| `read`, `shared_read`, `round` | Anybody | Vote, or run a round | Admission; refusals count too |
| `listing_request` | Anybody | Send a page | Admission, **after** an uncached listing is computed |
| `write` | Anybody | Verify, store and forward | Admission, quotas and debts. [A flood has its own class](flood-of-writes.md) |
| `write_stored` | Anybody | Notify subscribers earlier | One hint for each watched key |
| `subscribe` | Anybody | Keep leases, and notify through named relays | Admission and [the credit](notifications-amplify.md). In a full table, [the largest source gives way](subscriptions-of-one-address.md) |
| `notification` | Anybody; only a subscribed member has an effect | Acknowledge, and check the version | One check for each subscription |
| `sign_request` | Anybody | Sign a vote; if relayed, send one heartbeat in scope | Admission; 188 mappings in 5 minutes, shared |
| `attest_request` | Any direct address | Aggregate a key | A share of the budget; see the known issues |
| `relayed_read`, `relayed_results`, `accusation` | Members | Lead or finish a read; note an accusation | A verified stranger gets one refusal |
| `disclosure` | The reader of a finished read | Audit it once | Admission |
| `update`, `pull`, `describe`, `description`, `assignment` | Anybody | Verify and send statements and proofs; ask for an unknown tag | Admission unless known; 16 pending descriptions |
| `order_request`, `order_reply`, `orderer_offer`, `recovery_status_request` | Anybody; an offer needs a supervisor | Verify or send a request or an order | Admission unless known. A supervisor verifies a request only for a member |
| `invitation` | Anybody | Ask for an unknown tag; count members' invitations | 16 pending descriptions |
| `alarm` | Anybody | Probe a sample of members | Strangers share one search in each probe timeout |
| `departure`, `slow_disk`, `caught_up`, `takeover_progress`, `learner_status`, `list_request`, `address_request` | Members; invited candidates | Update the sender's own entry, or reply | One entry for each |
| `vote_probe`, `health_request`, `write_lease_request` | Anybody | Reply; a supervisor's probe renews a lease | Constant |
| `summary_request`, `record_batch_request` | Anybody | Hash, read and send records; keep a snapshot | 16 MB and 200,000 entries a second; known senders' snapshots go first |
| `checkpoint_proposal`, `checkpoint`, `key_filter_request` | Members of the handoff | Compare, sign or send | Membership |
| `checkpoint_signature` | Anybody | Keep it until its handoff is known | 256, shared |
| `checkpoint_request` | Anybody | Send the checkpoint | The source's share of the upload |
| `seal`, `load`, `open` | The loader of a signed reset | Change a range | The reset |
| `challenge` | A supervisor | Fetch a token | One call |
| `puzzle_request`, `challenge_token_request` | Anybody | Send a stateless puzzle, or the sender's token | Constant |
| `registration`, `deregistration` | A solver of the puzzle; the peer itself | Change the registry | The puzzle, and the caps of an address |
| `announcement` | Anybody | Verify a proof | Admission; one at a time, and a penalty for a false one |
| `reset_request` | The loader; two checks are open to anybody | Sample and start groups | The reset. One check **scans the groups of its prefix** without admission |
| `supervisor_status_request`, `sample_request` | Supervisors | Reply, or challenge a sample | The network file |

## Honest load

`TestFullGroupBehindOneCarrierAddressFindsItsContactsWhenAllPeersRestart` starts 128 households behind one address twice, and all have their contacts within 2 s. With 130 simulated peers,
`home_networks.toml`, `load_surge_home.toml` and `full_restart.toml` meet all their expectations.

## Open

The bold cells are leads that nobody has turned into a failure. Besides, a source that sends through many relays or gateways gets the budget of each.
And the supervisor still sends its sealed challenges to a private or loopback address that a registrant publishes. Refusing those would also fail the honest peers on its own LAN, unless it compared them with the observed source.

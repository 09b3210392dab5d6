// Package transport implements rpc.Transport over datagrams, without a handshake. It encrypts,
// fragments, retransmits, relays, validates addresses and limits the upload.
//
// There is no replay window, so handlers must be idempotent. A repeated request runs its handler
// again unless its reply is still cached. A one-way message is never repaired.
//
// # Frames
//
// The plaintext of a datagram is a sequence of frames. Each has a byte with its kind (bits 0 to 3)
// and flags, a one-byte argument if its kind has one, the flagged fields in order, and the payload.
//
//	bit 4  poll: the last frame of a burst, or a whole request that asks for wide fragments
//	bit 5  exchange (8 bytes), if it differs from that of the header
//	bit 6  fragment: message digest (4 bytes), index (1), count (1)
//	bit 7  payload length (varint), in all but the last frame
//
//	kind  frame                                   argument           payload
//	0, 2  one-way message, reply                                     a message or a fragment
//	1     request                                 remaining timeout  the same
//	3, 4  missing fragments of a reply, request                      bitmap
//	5     forward                                 traffic class      target ID, inner datagram
//	6     forwarded                               queue delay        inner datagram
//	7, 8  cookie offered, echoed                                     4 bytes
//	9     padding                                                    zeros
//	10    low MTU, only as the first frame                           none
//	11    delayed reply                           handling time      a message or a fragment
//
// A receiver skips unknown kinds and the unknown tail of a message, so a newer build can add both
// without a new packet.Version.
//
// # Address validation
//
// An address is verified by a reply to a call that went only there, or by the echo of a cookie, which
// is a MAC of the peer's ID and address. An unverified address gets at most three times the bytes
// that it sent. A caller that expects more pads its request; otherwise the reply waits for a challenge.
//
// # The ephemeral key
//
// Whoever has a key can seal datagrams from any peer to its owner. A peer, whose key is on its disk,
// therefore makes its own lookups with a second key that exists only in memory. Others see that
// key as one more client at the same address.
//
// # Paths
//
// A call tries a recently verified address, the contact's confirmed address, the relay through which the peer
// was last heard, and the contact's relays, in that order. An address that is unconfirmed, or has failed while a relay
// worked, follows the first relay, and gets challenges until it answers. The sender names a peer to a relay, never
// an address, and the relay can neither read nor alter the inner datagram. Callers leave a relay that reports a longer queue
// than another.
//
// A peer that has left three requests unanswered, and has sent nothing for 3 s, is silent. It then gets one transfer and one ping
// in an interval that doubles from 0.5 to 8 s, and relays forward as little. To callers, the rest is lost. Its first datagram ends
// that, and transmits the waiting calls.
//
// After sustained relayed traffic, the receiver asks the relay for an introduction. The relay sends
// both peers the other's verified address, and each sends a challenge there, which opens its NAT.
// Calls use the relay until that path is verified. A symmetric NAT that faces a filtering one stays
// on the relay. A false introduction draws one datagram that is no larger, and a relay on a public
// address cannot name a private one.
package transport

# One faulty gateway took all destinations of a client without UDP (N27)

**Found by** a model tester of the network layer, on real processes. The model developer found the second way by reading.

**Symptom.** A bootstrap peer that dropped all frames and sent junk under invented source addresses made 462 of 462 reads fail, beside five honest streams.

**Causes.** Any frame pinned its claimed source to its stream, and 256 invented sources evicted the honest pins. Secondly, a process without IPv4 asked its destinations for their IPv6 addresses
in an unsealed envelope. Its first gateway could answer in their names, and so name all four gateways.

**Fix.** Sending creates the entry of a pin, and a frame only confirms it. A stream thus keeps only a destination that the process itself assigned to it, and for at most 3 s after a better stream has opened.
A gateway cannot claim a loopback, private or alias source that it could not have heard. The IPv6 address is now the reply to an ordinary call, and one peer gets one stream.

**Considered.** The tester proposed to pin only after an authentic reply. A gateway can seal a datagram under a key of its own for any claimed source, so "authentic" proves nothing there. Requiring a reply
to a call would not pin during an address challenge, which is what pins are for. One gateway for each source address would leave a network on one host a single gateway.

**Cost.** The envelopes 0x2d and 0x2e are gone, and message 15 is new, in a release that raises the datagram version anyway.
A gateway that echoes probes and drops the rest still holds its quarter of the destinations for 20 minutes, as designed.

**Tests.** `TestGatewayCannotCaptureDestinationsByClaimingTheirAddresses`, `TestGatewayCannotClaimALocalSource` and `TestGatewayCannotNameFurtherGateways` fail without the fix.

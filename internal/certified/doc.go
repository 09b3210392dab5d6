// Package certified holds the packages of certified reads, by which one untrusted peer answers a
// lookup, and the scripted tests of their rules. docs/lookups.md explains the design, and
// docs/guarantees.md lists its assumptions. L is the certificate lifetime.
//
// # Rules
//
//  1. Time is the age of an origin, an instant that the supervisor has named. From the reply to a
//     nonce, a peer learns that the origin is at least y old, and came at least x after its earlier
//     nonce. So the age is at least y plus the time since the reply (earliest), and at most the time
//     since that nonce minus x (latest). A pause of the supervisor only lowers x and y, which is safe.
//     Without the supervisor, a process surveys a whole group and takes the bounds that a majority
//     supports. It discards its bounds if its clocks disagree, or if they contradict a certificate.
//  2. A collector proposes a root, an origin and an expiry time E. A member signs if it may answer
//     reads in that configuration, and if the root holds everything that it had stored at some moment
//     when it could, and when E <= earliest + L. A newer version of a key counts too. Of the versions
//     stored after its freeze, the root needs only those of keys with a joint acknowledgement.
//  3. A configuration has a commit wait W >= L, and a write is saved W after its quorum. A successor
//     takes the highest W of its predecessors. Members vote to lower W only after being active for W.
//  4. A reply holds the record, a Merkle path and the certificate. The certified range must contain
//     the key, and the record must be no older than the path's leaf. The signers must number a quorum
//     of the certified configuration, and more under the header of an earlier one.
//  5. E must exceed the reader's latest at the start of the call, and more than f witnesses must confirm
//     that for a new nonce, plus one for each objection. The witnesses are the members of any one proven
//     configuration, and f is its fault limit. A member whose clocks have paused unnoticed counts against f.
//  6. A client falls back to a quorum read if servers fail, unless they are overloaded. It also does
//     if the answer is from another era, or below a version that it has seen and no longer holds.
//     The read that chooses a sequence number always asks a quorum.
//  7. A member signs only a wall time close to its own. A record that expires too close to the
//     certified time needs a quorum read.
//
// One honest signer has acknowledged each saved write of that configuration. If the root lacks the
// write, E is at most L after that member stored it, and so has passed when the write is saved. Older
// configurations stopped signing before the write, and newer ones hold it. spec/certificate.pml checks this,
// and spec/certificate_threshold.pml that a recovered configuration has too few signers left.
//
// # Keys
//
// Configurations hold no BLS keys, which would triple the size of a route. A header holds the sum of
// a configuration's keys and their Merkle root; a certificate proves the keys of the absent signers,
// and the reader subtracts them. The supervisor endorses each header. While it is down, a majority of
// the previous header signs a limited number of steps. Continuing members certify a new epoch under
// the old header, so a handoff that replaces few members leaves no gap.
//
// # Collectors
//
// The monitor that sent the newest certificate starts the next round. If that is late, the following
// monitors take turns, so a slow collector is replaced without any agreement. Signers do not verify
// the versions that they lack, which would cost the collector a copy of each record for each member.
// An invented version cannot be served, and monitors ignore a collector that fails to supply several.
package certified

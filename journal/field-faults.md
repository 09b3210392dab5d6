# Faults that users of similar systems report

A model tester tried them on fa62737. Those of reachability are in [addresses as hints](addresses-as-hints.md). Times are from real processes in network namespaces.

| Fault | Cause | Fix | Rejected |
|---|---|---|---|
| A wrong first DNS answer cost 200 s, and a loopback one never healed | The next resolution came after a third of a lease. The socket and port mapping were decided once | A silent supervisor causes a resolution within 15 s. Only a literal address or `localhost` binds to loopback. 12 and 11 s now | Discarding loopback answers: a host may resolve its own name so |
| A steady watcher never got all states | Its kernel shows progress in steps of 64 kB, and a write had 5 s | A blocked write has no deadline until another request lacks slots | A longer timeout fails a slower reader, and lets a stalled one hold the slots for as long |
| A refused rename of the marker failed the commit | | A substitute file holds the offset until the original can be renamed. Other renames are repeated for 2 s | Retries would delay every commit. Skipping the rename would hide a restore in place |
| Rotating IPv6 addresses stopped lookups for 18 to 30 s | Replies left from the new address, which firewalls dropped | The source stays if the kernel prefers another address of the same interface | Always fixing it breaks [a move to a VPN](source-address-after-route-change.md) |
| 994 of 2,000 concurrent JavaScript gets failed | No limit on connections | 128 for reads and 128 for writes. A read on a reused connection that closes is repeated | The agent's `maxSockets`: the wait must count against the call's timeout, and say that a write had no effect |
| PCP lost its mapping after one lost datagram or a crash | No retransmission, and a new nonce | Retransmission, and a nonce from the peer's key and the gateway. A lease holds while its router is silent | Tailscale's `portmapper` maps only UDP, and we found no other PCP client |
| UPnP renewed a former address | It was read once | It is read for each request, and the former mapping is deleted | |

A first search gives each protocol 4 s, because most routers ignore some. Every second search and each renewal get the 64 s of RFC 6886. The mapper does not listen to multicast announcements; it renews each minute instead.
The port mapper is tested only against mock routers on loopback.

| Mismatch with a specification | Result |
|---|---|
| A GET ignored `If-Match` | 412 for records and blobs |
| Node.js warned of over ten listeners on one signal | The limit is lifted |
| PCP suggested a port in a deletion, and no address in a renewal | Fixed |
| Linux numbers the files of FAT at each mount | With birth times, the fingerprint omits inodes there. Not run on FAT |
| Copies can keep birth times on macOS and Windows | No fault any more: the sentinel is gone, and the fingerprint has the inode too |
| A rename on Windows was not durable | `MOVEFILE_WRITE_THROUGH` for replaced files. Only compiled. The marker keeps the plain rename |
| Only Linux selects the source address of a reply | Stays, and is in the manual. We cannot run the other systems, and a caller that gets no reply now takes a relay |

# A relay reveals the address of a linked peer (K28)

**Found by** a model's [review](reviews.md), by reading.

**Symptom.** Any verified peer that knows an id can ask a relay for an introduction, and gets that peer's IP address. The privacy table omitted this.

**Not changed.** The table states it. A relay could demand traffic between the two first, but the asker can cause that with a ping, and after eight relayed datagrams the target itself asks for the introduction.
Only a network without hole punching would hide the address, and its relays would carry all traffic between members behind NAT. Pollen promises no privacy of addresses.

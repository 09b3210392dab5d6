# N56: an inbox listing congested the downlink with its own repetitions

**Found by** a model tester that built a messenger. At 1 Mbit/s, a listing of 256 entries that needs 3 s ended "incomplete" after 9 s.

**Cause.** It added two sources every 500 ms, and asked for an item again after 500 ms, even while the reply was arriving.

**Fix.** The transport reports each fragment of a reply, and a request is repeated only after 500 ms without one. A window of 4 to 128 items follows the link: it shrinks when the fragments of a reply are spread over 200 ms.
A faulty source can send slowly, so a slow one loses its preference, and time alone still permits further requests.

Simulated, with 64 members, a round trip of 80 ms, a queue of 200 ms and 1% loss. Each cell has the time and the bytes that were sent to the client, for 256 entries of 1 KiB:

| Version | 256 kbit/s | 1 Mbit/s | 100 Mbit/s |
|---|---|---|---|
| Least possible | 11 s, 0.36 MB | 2.9 s, 0.36 MB | 0.36 MB |
| Before | 45 entries in 9.5 s, 3.1 MB | 8.9 s, 2.5 MB | 0.83 s, 0.36 MB |
| A window of one to four requests of 16 items | 37 s, 1.1 MB | 4.4 s, 0.59 MB | 0.89 s, 0.36 MB |
| A window of items | 22 s, 0.53 MB | 4.3 s, 0.40 MB | 0.83 s, 0.36 MB |

The first attempt failed because one reply of 21 kB overflows a queue of 6 kB. A threshold of 150 ms gave 20 s, but would take a member's default upload limit for congestion.

**Cost.** A colluder that sends its reply slowly can hold a request for 3 s, instead of 0.5 s.

**Test.** `TestListingOnASlowLinkNeedsAtMostTwiceItsTimeAndBytes` failed before.

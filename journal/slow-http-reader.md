# A steady HTTP reader is disconnected (U50)

A model stress tester found it: a client that read 100 kB/s lost its connection after about 670 of 1,000 results. Each write had 5 s, but Linux wakes a blocked writer only
when a third of the send buffer is free, and that buffer had grown to 4 MB.

The server limits the send buffer to 16 KiB, and renews the deadline for each 16 KiB that it writes. It still sees progress only when the client's kernel reopens its
window, which on loopback takes at least 64 kB.

Test: `TestSlowReaderStaysConnected`.

## The request that evicts another was disconnected too

`TestPeerAPI/watch` got EOF instead of 429 twice under the race detector. The first guess was that the 429 came after the request's own eviction deadline. That is wrong: each write clears the deadline.

The test did not read its first large watch. On a slow machine that stream blocked, was evicted after 2 s, and the next request got its slots. That request then *flushed* its headers, which cleared no deadline, and
its own had just passed. So every watch that evicted another lost its connection. A flush now clears the deadline too, and the test reads its stream, since only a client that reads is promised its slots.

`TestClientThatStopsReadingLosesItsWatchSlots` should have found it. It had asserted nothing since the quota rose above its two watches of 1,000 addresses, and it took EOF for a refusal. It now fails in every run without the fix.

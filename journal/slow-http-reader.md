# A steady HTTP reader is disconnected (U50)

A model stress tester found it: a client that read 100 kB/s lost its connection after about 670 of 1,000 results. Each write had 5 s, but Linux wakes a blocked writer only
when a third of the send buffer is free, and that buffer had grown to 4 MB.

The server limits the send buffer to 16 KiB, and renews the deadline for each 16 KiB that it writes. It still sees progress only when the client's kernel reopens its
window, which on loopback takes at least 64 kB.

Test: `TestSlowReaderStaysConnected`.

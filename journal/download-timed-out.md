# N57: the download of a large value timed out while data arrived

**Found by** a model tester that built a messenger. At 256 kbit/s, a value of 300 kB failed after 10 s with no byte written, in Go and JavaScript.

**Cause.** A download started 32 reads at once, each with a fixed 10 s, and the first timeout ended all. Only uploads had a window and repetitions.

**Fix.** Both directions use `transferChunks`, in each language. Its window starts at 2, and shrinks when a chunk takes longer than the fastest by a set delay. That is 2 s for puts, which wait in the client,
and 150 ms for reads, which wait in a link that drops the excess.

At 256 kbit/s, real processes then delivered 0.62 and 0.74 MB for the 300 kB, in two runs. That is above twice the value, and I did not find out why.

**Cost.** On a fast link, the window needs about three round trips to reach 32.

**Tests.** `TestChunkWindowFollowsTheLink`, and JavaScript's "reads a large value over a link that carries few chunks at a time".

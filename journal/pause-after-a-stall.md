# A stall of 4 s made a client pause for 20 s more

**Found by** a model tester of clients, on real processes with a bare quorum and a lossy link. After members had stalled for 4 s, 12 clients failed 143 gets, where those of 770dcd6 failed 8.

**Cause.** Pings that waited out the stall showed a saturation, and only 30 s without such a sign ended it. Meanwhile each lost vote prolonged the client's pauses.

**Fix.** While the signs of a saturation span less than 10 s, the client pings three monitors every 2 s. Once they are idle, the saturation and the running pause end. A longer one ends as before, because there the pauses can be why the members are idle.

My first fix only let idle pongs end it, and the tester's script still failed up to 43 of 60 gets: a pausing client sends no round, and so no ping. My second probed only while the load signal was raised, and the test showed that it can miss the end.

**Test.** `TestClientWithALossyLinkResumesSoonAfterAStall` failed before. In two runs of the tester's script, six clients failed 4 of 360 gets, and those of 770dcd6 failed 6.

**Cost.** A few more pings at the start of each saturation.

**Open.** The next model tester showed the limit: after a stall of 13 s, 205 of 540 gets failed, against 96 for 770dcd6 (`TestClientWithALossyLinkResumesSoonAfterALongStall`). A client cannot tell its end from a
saturation that the pauses of all clients have just relieved.

**Failed attempt.** A model developer let a client with waiting operations ping every 2 s during any saturation, and end it after 4 s of idle pongs. That passed the test. But in `TestSaturatedGroupKeepsSavingWrites`,
saved blobs then fell under 3% on 3 of 24 seeds, and on none before. A collapse under overload is worse than this bug, so it was dropped.
Pinging only after a first idle pong did not pass the test.

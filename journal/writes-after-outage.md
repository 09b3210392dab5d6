# Uploads stay slow and queued puts fail after an outage (U38)

A model tester of clients found both.

**The upload stayed at 8 kB/s for 40 s.** The pacer took the lost probes of an outage for congestion. When a datagram arrives after 10 lost pings without any, it returns to the
rate from before. After 3 to 9, it searches upwards quickly until the next decrease. My first rule, 4 s of silence, also fired on a heavily congested
link, whose pings wait in the local queue; an existing test showed that. Test: `TestOutageDoesNotKeepTheRateLow`. An outage of the uplink alone, with datagrams still arriving, looks like congestion.

**67 of 100 puts failed with half of their timeout left.** The writes that had run through the outage raised the estimate of a write's duration to almost a minute, and the queue
rejected the rest as too late. One write counts for at most twice the estimate at its start, plus 2 s. The estimate for hedges had the same mistake, and has the same limit. Test:
`TestPutsThatWaitOutAnOutageAreSaved`. Cost: the estimate needs a few rounds of writes to follow a sudden, lasting slowdown.

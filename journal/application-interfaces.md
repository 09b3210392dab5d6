# The application interfaces

Applications need a small Go API, and an HTTP API that is safe on a desktop and costs under 2 ms per lookup. All timings
are from real processes on a loaded machine; `reports/api-latency.md` at c45f0dd7 has the table.

## One client, three packages

`pollen`, `peer` and `supervisor` must share the daemon and the parsed network without exposing internal types.

| Option | Verdict |
|---|---|
| Aliases of internal types | Users could reach protocol state, and the documentation would be in `internal/` |
| Constructors registered in a shared variable at start-up | Global state and type assertions |
| Defined types, as in `type Client daemon.Daemon` | Chosen. The fields stay private, and a sibling package converts a pointer |

The first draft posted each call to the event loop's queue. That queue is bounded and stops the loop when it overflows, so an
application with many goroutines could have killed its own peer. Calls now take the loop's lock, which blocks the caller instead.

## HTTP

- `http.ServeMux` redirects paths with `//` or `..`, which are valid record names. The API has its own small route table, and a
  test compares that table with the OpenAPI file. The JavaScript client uses `node:http`, since `fetch` also rewrites dot segments.
- A signed record is JSON, not the wire encoding, so other languages need no varint codec. Its 64-bit fields are strings: sequence
  numbers pass 2^53 in a range that has been reopened twice.
- `If-Match` cannot be atomic on a max-register. Ignoring the header would be worse, so it is a quorum read before the write,
  and documented as that.
- The status page cannot send a bearer token with its first request. A cookie would need protection against forged requests, so
  the static files are public and the script takes the token from the URL fragment.

Go and HTTP were timed in turns through one client. The medians of a 1 KiB lookup were 2.9 and 3.2 ms, so nothing was optimized.

## What went wrong

| Symptom | Cause | Change |
|---|---|---|
| A batch of 10 took 38 ms, but one of 100 took 3.1 to 3.7 s | Probably the default receive buffer of 208 KiB, against about 5,000 votes. Drops were not counted before the change | A 4 MiB buffer: no drops, and 0.3 to 0.9 s. The lookup code and the machine's load changed between the runs too |
| A peer had no `api-url` 15 s after its start, at a load average over 1,000 | Probably ten fsyncs, for five small files | Ports, the URL and routes are written without one |
| After a reopening, an application with its own key could never write, and readiness failed for ever | Both began with a read, and took "unavailable" for a missing quorum | `ErrReopened` marks the case in which a quorum did answer |

Batches of 500 into one group still take 3 to 4 s, against 1.5 s for 500 times a single lookup. That was not investigated.

# N20: JavaScript calls read their input after they had returned

**Found by** a model tester that built a messenger. Two calls of `appendEntry` from one reused buffer saved the second content twice.

**Cause.** The request kept the caller's buffer until it had a connection. Other calls had the same mistake: the ids of `acknowledgeEntries`, the record of `publish`, the addresses of `watch`,
the result of a synchronous `change`, and the options of large values, `receiveEntries`, `connect` and `spawnPeer`. `Buffer.from` also shares an `ArrayBuffer`, and truncates a `Uint16Array`.

**Fix.** Each call copies what it reads later. All values pass through `copyValue`, which refuses anything but a string or a `Uint8Array` with `invalid`.

**Tests.** "copies the input of each call" and "refuses a value that is neither a string nor a Uint8Array" failed before.

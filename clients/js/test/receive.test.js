import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { Deadline } from "../dist/deadline.js";
import { runReceive } from "../dist/receive.js";

/**
 * Returns an inbox of 12 entries in virtual time, which only its handler advances, by handlerMs, without running timers.
 * An acknowledgement takes 10 turns of the event loop, and fails if its timeout has passed by then.
 * @param {import("node:test").TestContext} t
 * @param {number} handlerMs
 */
function createInbox(t, handlerMs) {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const ids = new Set(Array.from({ length: 12 }, (_, index) => String(index)));
  /** @type {import("../dist/receive.js").ReceiveSteps} */
  const steps = {
    list: async () => [...ids].map((id) => ({ id, sender: "", value: Buffer.alloc(0) })),
    handle: () => (nowMs += handlerMs),
    acknowledge: async (batch, { timeoutMs = 10_000 }) => {
      const endMs = nowMs + timeoutMs;
      for (let turn = 0; turn < 10; turn++) await setImmediate();
      if (nowMs + 100 > endMs) throw new Error("the acknowledgement has timed out");
      for (const id of batch) ids.delete(id);
    },
  };
  return { ids, steps };
}

for (const [handlerMs, expectedCount] of [
  [3000, 9],
  [9200, 11],
]) {
  test(`acknowledges each entry whose synchronous handler of ${handlerMs} ms ends before the timeout`, async (t) => {
    const { ids, steps } = createInbox(t, handlerMs);
    await assert.rejects(runReceive(steps, new Deadline({ timeoutMs: 10_000 })), { code: "unavailable" });
    assert.equal(ids.size, expectedCount);
  });
}

test("repeats a failed acknowledgement, and reports only a failure of the last attempt", async (t) => {
  const { ids, steps } = createInbox(t, 3000);
  const failure = new Error("the acknowledgement is refused");
  const acknowledge = t.mock.method(steps, "acknowledge");
  await assert.rejects(runReceive({ ...steps, acknowledge: () => Promise.reject(failure) }, new Deadline()), failure);
  acknowledge.mock.mockImplementationOnce(() => Promise.reject(failure));
  await runReceive(steps, new Deadline());
  assert.equal(ids.size, 0);
  assert.ok(acknowledge.mock.callCount() > 1);
});

test("drains an inbox whose handlers each outlast the timeout, and handles each entry once", async (t) => {
  const { ids, steps } = createInbox(t, 6000);
  const [handle, unacknowledged] = [t.mock.method(steps, "handle"), new Set()];
  for (let expectedCount = 12; expectedCount > 0; expectedCount--) {
    await assert.rejects(runReceive(steps, new Deadline({ timeoutMs: 5000 }), unacknowledged));
    assert.equal(ids.size, expectedCount);
  }
  await runReceive(steps, new Deadline({ timeoutMs: 5000 }), unacknowledged);
  assert.deepEqual([ids.size, unacknowledged.size, handle.mock.callCount()], [0, 0, 12]);
});

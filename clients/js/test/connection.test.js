import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Connection } from "../dist/connection.js";
import { Deadline } from "../dist/deadline.js";
import { streamResults } from "../dist/watch.js";

const token = "test token";

/**
 * Starts a server that proves the token, and passes all other requests to handle.
 * @param {import("node:test").TestContext} context @param {import("node:http").RequestListener} handle
 */
async function startServer(context, handle) {
  const server = createServer((request, response) => {
    const challenge = request.headers["pollen-challenge"];
    if (!challenge) return handle(request, response);
    const mac = createHmac("sha256", token).update(`pollen api proof v1 1 ${challenge}`).digest("hex");
    response.writeHead(200, { "pollen-proof": `1 ${mac}`, "content-length": 0 }).end();
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => void server.close().closeAllConnections());
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { server, connection: new Connection({ url: `http://127.0.0.1:${port}`, token }) };
}

/** @type {import("../dist/connection.js").ApiRequest[]} */
const [read, write] = [
  { method: "GET", path: "/" },
  { method: "PUT", path: "/", isWrite: true },
];

test("concurrent calls share a limited number of connections and one signal", async (context) => {
  const { server, connection } = await startServer(context, (_, response) => setTimeout(() => response.end(), 5));
  let connectionCount = 0;
  server.on("connection", () => connectionCount++);
  const onWarning = context.mock.fn();
  process.on("warning", onWarning);
  const { signal } = new AbortController();
  await Promise.all(Array.from({ length: 1000 }, () => connection.call(read, new Deadline({ signal }))));
  assert.ok(connectionCount <= 128, `${connectionCount} connections`);
  assert.equal(onWarning.mock.callCount(), 0);
});

test("a write that times out before it has a connection has no effect, and delays no read", async (context) => {
  const { connection } = await startServer(context, (request, response) => request.method === "GET" && response.end());
  const controller = new AbortController();
  const blocked = Array.from({ length: 128 }, () => connection.call(write, new Deadline({ signal: controller.signal })));
  await assert.rejects(connection.call(write, new Deadline({ timeoutMs: 50 })), { code: "unavailable", outcomeUnknown: false });
  await connection.call(read, new Deadline());
  controller.abort();
  await Promise.allSettled(blocked);
  await assert.rejects(connection.call(write, new Deadline({ timeoutMs: 50 })), { outcomeUnknown: true });
});

test("only a read is repeated if its reused connection closes", async (context) => {
  const used = new WeakSet();
  const { connection } = await startServer(context, ({ socket }, response) => {
    if (used.has(socket)) socket.destroy();
    else response.end();
    used.add(socket);
  });
  await connection.call(read, new Deadline());
  await connection.call(read, new Deadline());
  await assert.rejects(connection.call(write, new Deadline()), { code: "connection", outcomeUnknown: true });
});

test("a watch reports a paused peer after one silence", { timeout: 45_000 }, async (context) => {
  let requestCount = 0;
  const { connection } = await startServer(context, (_, response) => requestCount++ || response.write('data: "state"\n\n'));
  const results = streamResults(
    () => connection.streamEvents(read, context.signal),
    () => ["outage"],
    context.signal,
  );
  assert.deepEqual([(await results.next()).value, (await results.next()).value], ["state", "outage"]);
});

test("a write takes no connection that was closed while the event loop was blocked", async (context) => {
  const { server, connection } = await startServer(context, (_, response) => response.end());
  await connection.call(read, new Deadline());
  await sleep(10);
  server.closeAllConnections();
  await connection.call(write, new Deadline());
});

test("a call without a timeout lasts only while the peer answers", { timeout: 30_000 }, async (context) => {
  let statusCount = 0;
  const { connection } = await startServer(context, ({ url }, response) => {
    if (url?.startsWith("/v1/status") && ++statusCount === 1) response.end();
  });
  const controller = new AbortController();
  const aborted = connection.call({ ...read, isLong: true }, new Deadline({ signal: controller.signal }));
  await sleep(50);
  controller.abort();
  await assert.rejects(aborted, { name: "AbortError" });
  await assert.rejects(connection.call({ ...write, isLong: true }, new Deadline()), { code: "connection", outcomeUnknown: true });
  assert.equal(statusCount, 2);
});

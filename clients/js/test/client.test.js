import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHmac, randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { OwnerKey, PollenClient, deriveAccount, encodeRecord, hashRecord, spawnPeer } from "../dist/index.js";

const binDirectory = process.env.POLLEN_BIN_DIRECTORY ?? fileURLToPath(new URL("../../../bin", import.meta.url));
const directory = mkdtempSync(join(tmpdir(), "pollen-js-"));
const networkFlags = ["--network", join(directory, "network.toml")];

/** @param {string} program @param {string[]} flags */
function runProgram(program, ...flags) {
  return execFileSync(join(binDirectory, program), flags, {
    encoding: "utf8",
    env: { ...process.env, POLLEN_CACHE_DIR: directory },
  });
}

after(() => {
  runProgram("pollen-testnet", "down", "--dir", directory);
  rmSync(directory, { recursive: true });
});
runProgram("pollen-testnet", "up", "--peers", "4", "--dir", directory);

/** @type {{role: string, data_dir: string, api_url: string, api_token: string}[]} */
const processes = JSON.parse(readFileSync(join(directory, "processes.json"), "utf8"));
const peers = processes.filter(({ role }) => role === "peer");
const writer = await PollenClient.connect({ dataDirectory: peers[0].data_dir });
const reader = await PollenClient.connect({ url: peers[1].api_url, token: peers[1].api_token, networkId: writer.networkId });

test("appends, lists, watches and acknowledges entries", async () => {
  const [name, address] = ["a/.. é", `${reader.owner}/a/.. é`];
  await assert.rejects(writer.listEntries(address), { code: "not_found" });
  await reader.createInbox(name, { strangerCapacity: 1 });
  const states = reader.watchInbox(`self/${name}`);
  assert.deepEqual((await states.next()).value, { outcome: "ok", entries: [] });
  const entry = { id: await writer.appendEntry(address, "hello"), sender: writer.owner, value: Buffer.from("hello") };
  assert.deepEqual(await writer.listEntries(address), [entry]);
  assert.deepEqual((await states.next()).value, { outcome: "ok", entries: [entry] });
  await states.return();
  await assert.rejects(writer.appendEntry(address, "too many"), { code: "quota" });
  const id = await writer.appendEntry(address, "", { ticket: await reader.issueTicket(name, writer.owner) });
  const unknownIds = Array.from({ length: 300 }, () => randomBytes(16).toString("hex"));
  await reader.acknowledgeEntries(name, [entry.id, ...unknownIds, id]);
  assert.deepEqual(await writer.listEntries(address), []);
});

test("keeps the entries of an inbox under a lower capacity", async () => {
  const address = `${reader.owner}/large`;
  await assert.rejects(reader.createInbox("large", { workBits: NaN }), { code: "invalid" });
  await reader.createInbox("large", { strangerCapacity: 1000, workBits: -1 });
  for (let round = 0; round < 65; round++) {
    await Promise.all(Array.from({ length: 8 }, () => writer.appendEntry(address, "")));
  }
  await reader.createInbox("large", { strangerCapacity: 1 });
  await assert.rejects(writer.appendEntry(address, ""), { code: "quota" });
  await reader.discardOverflow("large");
  assert.equal((await reader.listEntries(address)).length, 520);
});

test("receives the entries of an incomplete listing, and keeps one whose handler throws", async (t) => {
  const entries = ["handled", "kept"].map((id) => ({ id, sender: writer.owner, value: btoa(id) }));
  /** @type {string[]} */
  const deletions = [];
  const client = await connectToFakePeer(t, ({ method, url }, response) => {
    if (method === "GET") return response.writeHead(503).end(JSON.stringify({ code: "unavailable", entries }));
    deletions.push(`${method} ${url?.replace(/[?&]timeout=\w+/, "")}`);
    response.end("{}");
  });
  const failure = await client.listEntries("self/flooded").catch((error) => error);
  assert.equal(failure.code, "unavailable");
  assert.deepEqual(failure.entries[1], { id: "kept", sender: writer.owner, value: Buffer.from("kept") });
  const receiving = client.receiveEntries("flooded", (entry) => assert.notEqual(entry.id, "kept"));
  await assert.rejects(receiving, { code: "unavailable" });
  await client.discardOverflow("flooded");
  assert.deepEqual(deletions, ["DELETE /v1/inboxes/self/flooded?entry=handled", "DELETE /v1/inbox-overflow/self/flooded"]);
});

test("drains a backlog that outlasts the timeout or the signal of each call", async (t) => {
  const ids = new Set();
  const client = await connectToFakePeer(t, ({ url }, response) => {
    for (const id of new URL(String(url), "http://peer").searchParams.getAll("entry")) ids.delete(id);
    response.end(JSON.stringify({ entries: [...ids].map((id) => ({ id, sender: writer.owner, value: "" })) }));
  });
  for (const getOptions of [() => ({ timeoutMs: 2000 }), () => ({ signal: AbortSignal.timeout(2000) })]) {
    for (let index = 0; index < 30; index++) ids.add(String(index));
    await assert.rejects(client.receiveEntries("backlog", () => sleep(100), getOptions()));
    assert.ok(ids.size < 30 && ids.size > 0, `${ids.size} entries remain`);
  }
});

test("reads a large value over a link that carries few chunks at a time", async (t) => {
  const value = randomBytes(12 * 4096);
  const { owner, valueHash } = await writer.putLargeValue(value);
  let runningCount = 0;
  const client = await connectToFakePeer(t, async (request, response) => {
    if (runningCount >= 8) return sleep(1500).then(() => sendProblem(response, "unavailable"));
    await sleep(100 * ++runningCount);
    runningCount--;
    await forwardRequest(request, response);
  });
  assert.deepEqual(await buffer(client.getLargeValue(owner, valueHash)), value);
});

test("leaves the default timeout of a call on many records to the peer", async (t) => {
  const client = await connectToFakePeer(t, ({ url }, response) =>
    url?.includes("timeout")
      ? sendProblem(response, "invalid")
      : response.end(JSON.stringify({ entries: [], results: [{ outcome: "not_found" }, { outcome: "not_found" }] })),
  );
  await client.listEntries("self/a");
  await client.listRecords("self");
  await client.acknowledgeEntries("a", ["id"]);
  await client.discardOverflow("a");
  await client.getBatch(["self/a", "self/b"]);
});

test("writes in an account until the device is revoked", async () => {
  const { account } = await reader.createAccount([writer.owner]);
  assert.equal(account, deriveAccount(reader.owner));
  const receipts = await Promise.all(["1", "2", "3"].map((value) => writer.put("a/b", value, { account })));
  const record = await reader.get(`${account}/a/b`);
  assert.deepEqual([record?.hash, record?.certificate?.device], [receipts[2].hash, writer.owner]);
  await writer.update("a/b", (current) => `${current?.value}4`, { account });
  assert.equal(String((await writer.listRecords(account))[0].record?.value), "34");
  await assert.rejects(reader.put("a/b", "", { account }), { code: "signer_revoked" });

  await reader.addDevice(reader.owner);
  assert.deepEqual(await reader.revokeDevice(writer.owner), { account, devices: [reader.owner] });
  assert.deepEqual((await writer.getAccount(account)).devices, [reader.owner]);
  await assert.rejects(writer.get(`${account}/a/b`), { code: "signer_revoked" });
  await assert.rejects(writer.put("a/b", "", { account }), { code: "signer_revoked", outcomeUnknown: false });
  await reader.put("a/b", "5", { account });
  assert.equal(String((await writer.get(`${account}/a/b`))?.value), "5");
  await reader.deleteAccount();
  assert.equal(await writer.get(`${account}/a/b`), null);
});

test("copies the input of each call", async () => {
  const [key, value] = [new OwnerKey(), Buffer.from("one")];
  await writer.createInbox("copied", { workBits: -1 });
  const appending = writer.appendEntry("self/copied", value);
  const updating = Promise.all(["a", "b"].map((name) => writer.update(`copied ${name}`, () => value.fill(name))));
  value.write("two");
  const [id] = await Promise.all([appending, updating]);
  assert.equal(String((await writer.listEntries("self/copied"))[0].value), "one");
  assert.equal(String((await writer.get("self/copied a"))?.value), "aaa");

  const ids = [...Array.from({ length: 256 }, () => randomBytes(16).toString("hex")), id];
  await Promise.all([writer.acknowledgeEntries("copied", ids), ids.splice(0)]);
  assert.deepEqual(await writer.listEntries("self/copied"), []);

  const record = key.sign(writer.networkId, { name: "copied", sequence: 1n, value: "one" });
  await Promise.all([writer.publish(record), record.value.write("two"), (record.sequence = 2n)]);

  /** @type {import("../dist/index.js").BlobOptions} */
  const options = { key, expiresAt: new Date(4e12) };
  const [{ valueHash }] = await Promise.all([writer.putLargeValue("large", options), delete options.key]);
  const chunks = writer.getLargeValue(key.owner, valueHash, options);
  options.expiresAt?.setTime(5e12);
  assert.equal(String(await buffer(chunks)), "large");

  const addresses = [`${writer.owner}/copied a`];
  const results = writer.watch(addresses);
  addresses[0] = "self/copied b";
  assert.equal((await results.next()).value?.address, `${writer.owner}/copied a`);
  await results.return();
});

test("refuses a value that is neither a string nor a Uint8Array", async () => {
  const expected = { code: "invalid", outcomeUnknown: false };
  for (const value of /** @type {any[]} */ ([new ArrayBuffer(1), Uint16Array.of(256), undefined])) {
    await assert.rejects(writer.appendEntry("self/a", value), expected);
    await assert.rejects(writer.put("a", value), expected);
    await assert.rejects(writer.putBlob(value), expected);
    await assert.rejects(writer.putLargeValue(value), expected);
  }
});

test("takes self for the account of the owner that it has connected to", async () => {
  const dataDirectory = mkdtempSync(join(directory, "account-"));
  selectPeer(dataDirectory, 2);
  const client = await PollenClient.connect({ dataDirectory });
  const { account } = await client.createAccount([client.owner]);
  await client.put("list", "own");
  assert.equal((await client.put("list", "1", { account: "self" })).owner, account);
  await client.update("list", increment, { account: "SELF", timeoutMs: 3000 });
  selectPeer(dataDirectory, 3);
  assert.equal(String((await client.listRecords("self"))[0].record?.value), "2");
  assert.equal((await client.getAccount("self")).account, account);
});

test("reports each address beyond the limit of watches", async () => {
  const addresses = Array.from({ length: 8198 }, (_, index) => `self/watched${index}`);
  const outcomes = [];
  for await (const { outcome } of reader.watch(addresses)) if (outcomes.push(outcome) === addresses.length) break;
  assert.equal(outcomes.filter((outcome) => outcome === "quota").length, 6);
});

test("adds and removes addresses while a watch runs", async () => {
  const [first, second, third] = ["first", "second", "third"].map((name) => `${writer.owner}/${name} watched`);
  const watcher = reader.createWatcher();
  const results = watcher[Symbol.asyncIterator]();
  const pending = results.next();
  watcher.add([first]); // The peer may not have the request for events yet.
  assert.equal((await pending).value?.address, first);
  assert.throws(() => watcher.add([third, "no owner"]));
  await writer.put("first watched", "unread");
  watcher.remove([first]);
  watcher.add([second]);
  assert.equal((await results.next()).value?.address, second);
  watcher.add([first, second]);
  assert.equal((await results.next()).value?.record?.value.toString(), "unread");
  await results.return();
});

/** @param {string} name */
function buildSpawnOptions(name) {
  return {
    network: networkFlags[1],
    dataDirectory: join(directory, name),
    program: join(binDirectory, "pollen"),
    flags: ["--role=client"],
  };
}

test("keeps a spawned peer running after Ctrl-C", { skip: process.platform === "win32" }, async () => {
  const script = `const { spawnPeer } = await import(${JSON.stringify(new URL("../dist/index.js", import.meta.url))});
    const { client, stop } = await spawnPeer(${JSON.stringify(buildSpawnOptions("interrupted"))});
    process.on("SIGINT", () => {});
    process.kill(0, "SIGINT");
    await new Promise((resolve) => setTimeout(resolve, 500));
    await client.put("interrupted", "offline");
    await stop();`;
  // The signal reaches only the new process group of this application.
  const application = spawn(process.execPath, ["--input-type=module", "-e", script], { stdio: "inherit", detached: true });
  assert.deepEqual(await once(application, "exit"), [0, null]);
});

test("spawns a peer that exits with its process", async () => {
  const options = buildSpawnOptions("spawned");
  const script = `const { spawnPeer } = await import(${JSON.stringify(new URL("../dist/index.js", import.meta.url))});
    const { client } = await spawnPeer(${JSON.stringify(options)});
    await client.put("spawned", process.argv[1]);
    if (process.argv[1] === "killed") process.kill(process.pid, "SIGKILL");`;
  for (const ending of ["returned", "killed"]) {
    await once(spawn(process.execPath, ["--input-type=module", "-e", script, ending], { stdio: "inherit" }), "exit");
    const { client, stop } = await spawnPeer(options);
    assert.equal(String((await client.get("self/spawned"))?.value), ending);
    await assert.rejects(spawnPeer({ ...options, timeoutMs: 8000 }), { code: "connection", message: /in use/ });
    await stop();
  }
  await assert.rejects(spawnPeer({ ...options, program: join(directory, "missing") }), { code: "connection" });
});

for (const key of [undefined, new OwnerKey()]) {
  const signer = key ? "a local key" : "the peer's key";
  const owner = key?.owner ?? writer.owner;

  test(`saves, reads and deletes with ${signer}`, async () => {
    for (const name of ["a", "..", "a//b/../c", "100% é?#&+"]) {
      const value = randomBytes(4096);
      const receipt = await writer.put(name, value, { key });
      const record = await reader.get(`${owner.toUpperCase()}/${name}`);
      assert.ok(record);
      assert.deepEqual(record.value, value);
      assert.deepEqual(receipt, { owner, name, sequence: record.sequence, hash: hashRecord(record) });
      await writer.delete(name, { key });
      assert.equal(await reader.get(`${owner}/${name}`), null);
    }
  });

  test(`takes the address of a blob of ${signer} for no name`, async () => {
    const { valueHash, expiresAt } = await writer.putBlob("blob", { key, lifetimeMs: 3_600_000 });
    const name = `${valueHash}@${Number(expiresAt) / 1000}`;
    const results = await reader.getBatch([`${owner}/${name}`, `${owner}/${valueHash}`]);
    assert.deepEqual([String(results[0].record?.value), results[1].outcome], ["blob", "not_found"]);
    await assert.rejects(writer.delete(name, { key }), { code: "invalid", outcomeUnknown: false });
    await writer.delete(valueHash, { key });
    await writer.update(name, (current) => current?.value ?? "name", { key });
    assert.equal(String((await reader.get(`${owner}/${name}`))?.value), "name");
    await writer.delete(name, { key });
  });

  test(`saves large values with ${signer} in the format of the Go client`, async () => {
    for (const size of key ? [4077, 127 * 4096 + 1] : [0, 4076, 10_000]) {
      const value = randomBytes(size).toString("hex").slice(size);
      const { valueHash } = await writer.putLargeValue(value, { key });
      assert.equal(String(await buffer(reader.getLargeValue(owner, valueHash))), value);
      assert.equal(runProgram("pollen", "large", "get", ...networkFlags, `${owner}/${valueHash}`), value);
    }
    await assert.rejects(writer.putLargeValue(Buffer.alloc(2 ** 20 + 1), { key }), { code: "too_large" });
    await assert.rejects(buffer(reader.getLargeValue(owner, "0".repeat(64))), { code: "not_found" });
    for (const root of ["ordinary blob", `pollen large v1\0\0\0\x10\0${"x".repeat(32)}`]) {
      const { valueHash } = await writer.putBlob(root, { key });
      await assert.rejects(buffer(reader.getLargeValue(owner, valueHash)), { code: "invalid" });
    }
    await assert.rejects(writer.putLargeValue(Buffer.alloc(20_000), { key, signal: AbortSignal.abort() }), {
      name: "AbortError",
    });
  });

  test(`saves blobs and expiring values with ${signer}`, async () => {
    const { valueHash } = await writer.putBlob("manifest", { key });
    assert.equal(String(await reader.getBlob(owner, valueHash)), "manifest");
    assert.equal(await reader.getBlob(owner, "0".repeat(64)), null);
    await writer.put("expiring", "x", { key, expiresAt: new Date(4e12) });
    assert.equal((await reader.get(`${owner}/expiring`))?.expiresAt, 4e9);
    await writer.put("expiring", "x", { key, lifetimeMs: 3_600_000 });
    const record = await reader.get(`${owner}/expiring`, { quorum: true });
    assert.ok(record && Math.abs(record.expiresAt - Date.now() / 1000 - 3600) < 60);
  });

  test(`revokes a name with ${signer}`, async () => {
    await writer.put("stolen", "x", { key });
    for await (const { outcome } of reader.watch([`${owner}/stolen`])) {
      if (outcome === "revoked") break;
      assert.equal(outcome, "ok");
      await writer.revoke("stolen", { key });
    }
    assert.equal(await reader.get(`${owner}/stolen`), null);
    await assert.rejects(writer.put("stolen", "x", { key }), { code: "revoked", outcomeUnknown: false });
  });

  test(`revokes a name in the order of the calls with ${signer}`, async () => {
    const before = [1, 2, 3].map((value) => writer.put("ordered revocation", `${value}`, { key }));
    const revocation = writer.revoke("ordered revocation", { key });
    await Promise.all([
      ...before,
      revocation,
      assert.rejects(writer.put("ordered revocation", "4", { key }), { code: "revoked" }),
    ]);
  });

  test(`makes the expiry part of a blob's address with ${signer}`, async () => {
    const value = "x".repeat(5000);
    const live = await writer.putLargeValue(value, { key, lifetimeMs: 3_600_000 });
    assert.equal(String(await buffer(reader.getLargeValue(owner, live.valueHash, live))), value);
    const address = `${owner}/${live.valueHash}@${Number(live.expiresAt) / 1000}`;
    assert.equal(runProgram("pollen", "large", "get", ...networkFlags, address), value);
    assert.equal(await reader.getBlob(owner, live.valueHash), null);
    const expired = await writer.putLargeValue(value, { key, expiresAt: new Date(1e6) });
    await assert.rejects(buffer(reader.getLargeValue(owner, expired.valueHash, expired)), { code: "expired" });
    assert.equal(await reader.getBlob(owner, expired.valueHash, expired), null);
  });

  test(`obeys preconditions with ${signer}`, async () => {
    const refused = { code: "precondition_failed", outcomeUnknown: false };
    const first = await writer.put("conditional", "1", { key, ifAbsent: true });
    await assert.rejects(writer.put("conditional", "2", { key, ifAbsent: true }), refused);
    assert.equal((await reader.get(`${owner}/conditional`))?.hash, first.hash);
    const second = await writer.put("conditional", "2", { key, ifVersion: first.hash.toUpperCase() });
    await assert.rejects(writer.put("conditional", "3", { key, ifVersion: first.hash }), refused);
    await assert.rejects(writer.delete("conditional", { key, ifVersion: first.hash }), refused);
    await assert.rejects(writer.revoke("conditional", { key, ifVersion: first.hash }), refused);
    await writer.delete("conditional", { key, ifVersion: second.hash });
    await writer.put("conditional", "4", { key, ifAbsent: true });
  });

  test(`updates in the order of the calls with ${signer}`, async () => {
    const updates = Array.from({ length: 20 }, () => writer.update("counter", increment, { key }));
    await Promise.all([...updates, writer.update("counter", async (current) => `${current?.value}!`, { key })]);
    const failure = new Error("no change");
    await assert.rejects(
      writer.update("counter", () => Promise.reject(failure), { key }),
      failure,
    );
    assert.equal(String((await reader.get(`${owner}/counter`))?.value), "20!");
  });

  test(`applies overlapping writes in the order of their calls with ${signer}`, async () => {
    const receipts = await Promise.all(
      Array.from({ length: 30 }, (_, index) =>
        index % 2 ? writer.put("order", `${index}`, { key }) : writer.delete("order", { key }),
      ),
    );
    assert.deepEqual(
      receipts,
      [...receipts].sort((a, b) => Number(a.sequence - b.sequence)),
    );
    assert.equal(String((await reader.get(`${owner}/order`))?.value), "29");
  });
}

test("keeps the order of a batch beyond the request limit", async () => {
  await writer.put("batch/1100", "");
  const results = await writer.getBatch(Array.from({ length: 1200 }, (_, index) => `self/batch/${index}`));
  assert.deepEqual(
    results.map(({ outcome }) => outcome),
    results.map((_, index) => (index === 1100 ? "ok" : "not_found")),
  );
});

test("fails only the malformed addresses of a batch", async () => {
  const results = await writer.getBatch(["nobody/name", "self/absent", "self/", "self/absent too"]);
  assert.deepEqual(
    results.map(({ outcome }) => outcome),
    ["invalid", "not_found", "invalid", "not_found"],
  );
  assert.equal(results[3].address, `${writer.owner}/absent too`);
});

test("shares a key with the command line and with a second device", async () => {
  const keyFile = join(directory, "shared.key");
  const owner = runProgram("pollen", "keygen", "--key", keyFile).trim();
  writeFileSync(keyFile, Buffer.from(`\ufeff${readFileSync(keyFile)}`, "utf16le").swap16());
  const key = await OwnerKey.load(keyFile);
  const [first, second] = await Promise.all([writer.put("shared", "0", { key }), reader.put("shared", "1", { key })]);
  assert.equal(runProgram("pollen", "get", ...networkFlags, `${owner}/shared`), first.sequence > second.sequence ? "0" : "1");
});

test("starts an update again after the write of another device", async () => {
  const key = new OwnerKey();
  /** @type {import("../dist/index.js").Change} */
  const change = async (current) => {
    if (Number(current?.value ?? 0) < 20) await reader.put("raced", current ? "20" : "10", { key });
    return increment(current);
  };
  const { hash } = await writer.update("raced", change, { key });
  assert.equal(String((await reader.get(`${key.owner}/raced`))?.value), "21");
  const draft = { name: "raced", sequence: await reader.getNextSequence(key.owner, "raced") };
  await assert.rejects(reader.publish(key.sign(writer.networkId, draft), { ifAbsent: true }), { code: "precondition_failed" });
  await reader.publish(key.sign(writer.networkId, draft), { ifVersion: hash });
});

test("reports the cause of a failure", async () => {
  const key = new OwnerKey();
  await writer.publish(key.sign(writer.networkId, { name: "old", sequence: 5n }));
  await assert.rejects(writer.publish(key.sign(writer.networkId, { name: "old", sequence: 4n })), { code: "superseded" });
  await assert.rejects(writer.put("large", Buffer.alloc(4097)), { code: "too_large" });
  await assert.rejects(writer.get("nobody/name"), { code: "invalid" });
  await assert.rejects(writer.get("self/name", { signal: AbortSignal.abort() }), { name: "AbortError" });
  await assert.rejects(PollenClient.connect({ url: peers[0].api_url, token: "wrong" }), { code: "unauthorized" });
  await assert.rejects(PollenClient.connect({ dataDirectory: peers[0].data_dir, networkId: "00" }), { code: "invalid" });
});

/** @param {import("node:test").TestContext} t @param {import("node:http").RequestListener} respond */
async function startServer(t, respond) {
  const server = createServer(respond).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

/** @param {import("node:test").TestContext} t @param {import("node:http").RequestListener} respond */
async function connectToFakePeer(t, respond) {
  const token = "token of the fake peer";
  const url = await startServer(t, (request, response) => {
    const challenge = request.headers["pollen-challenge"];
    const mac = createHmac("sha256", token).update(`pollen api proof v1 1 ${challenge}`).digest("hex");
    if (challenge) response.writeHead(401, { "pollen-proof": `1 ${mac}` }).end();
    else if (request.url?.startsWith("/v1/status"))
      response.end(JSON.stringify({ network_id: writer.networkId, owner: writer.owner }));
    else respond(request, response);
  });
  return PollenClient.connect({ url, token });
}

/** Returns the receipt of the peer's put of "x" under "a", with sequence 1. */
function buildReceipt() {
  const record = new OwnerKey().sign(writer.networkId, { name: "a", sequence: 1n, value: "x" });
  return JSON.stringify({ hash: hashRecord({ ...record, owner: writer.owner }) });
}

test("sends nothing to another program on the port of its peer", async (t) => {
  const dataDirectory = mkdtempSync(join(directory, "stopped-"));
  writeFileSync(join(dataDirectory, "api-token"), peers[0].api_token);
  writeFileSync(join(dataDirectory, "api-url"), peers[0].api_url);
  const client = await PollenClient.connect({ dataDirectory });
  const relayProof = (/** @type {unknown} */ challenge) =>
    fetch(peers[0].api_url, { headers: { "pollen-challenge": String(challenge) } }).then(({ headers }) =>
      headers.get("pollen-proof"),
    );
  for (const mode of ["plain", "relay", "silent"]) {
    const authorizations = new Set();
    const url = await startServer(t, async ({ headers }, response) => {
      authorizations.add(headers.authorization);
      if (mode === "relay") response.setHeader("pollen-proof", String(await relayProof(headers["pollen-challenge"])));
      if (mode !== "silent") response.end("{}");
    });
    writeFileSync(join(dataDirectory, "api-url"), url);
    await assert.rejects(client.putBlob("x", { timeoutMs: 1000 }), { code: "connection", outcomeUnknown: false }, mode);
    assert.deepEqual([...authorizations], [undefined], mode);
  }
  await assert.rejects(client.getStatus({ signal: AbortSignal.timeout(50) }), { name: "TimeoutError" });
});

/** Makes dataDirectory name the API of a peer. @param {string} dataDirectory @param {number} index */
function selectPeer(dataDirectory, index) {
  writeFileSync(join(dataDirectory, "api-token"), peers[index].api_token);
  writeFileSync(join(dataDirectory, "api-url"), peers[index].api_url);
}

test("refuses to write as another owner than the one that it reads", async () => {
  const dataDirectory = mkdtempSync(join(directory, "replaced-"));
  selectPeer(dataDirectory, 0);
  const client = await PollenClient.connect({ dataDirectory });
  await client.put("replaced", "v1");
  selectPeer(dataDirectory, 1);
  await assert.rejects(client.put("replaced", "v2"), { code: "invalid", outcomeUnknown: false });
  assert.equal(String((await client.get("self/replaced"))?.value), "v1");
  assert.equal(await reader.get("self/replaced"), null);
});

test("reads the rest of a batch while one of its requests waits", async (t) => {
  let runningCount = 0;
  const client = await connectToFakePeer(t, async (request, response) => {
    assert.equal(runningCount, 0, "the requests of a batch overlap");
    const { addresses } = JSON.parse(String(await buffer(request)));
    const timeoutMs = parseInt(String(new URL(String(request.url), "http://peer").searchParams.get("timeout")));
    if (addresses.length === 1 && timeoutMs > 10) return response.end(JSON.stringify({ results: [{ outcome: "not_found" }] }));
    runningCount++;
    await sleep(timeoutMs);
    runningCount--;
    response.writeHead(503).end(JSON.stringify({ code: "unavailable", detail: "timeout" }));
  });
  const results = await client.getBatch(Array(1001).fill("self/a"), { timeoutMs: 1000 });
  assert.deepEqual([results[0].outcome, results[1000].outcome], ["unavailable", "not_found"]);
});

test("continues a batch without a timeout while it gets answers", async (t) => {
  const timeoutsMs = /** @type {number[]} */ ([]);
  const client = await connectToFakePeer(t, async (request, response) => {
    const { addresses } = JSON.parse(String(await buffer(request)));
    timeoutsMs.push(parseInt(String(new URL(String(request.url), "http://peer").searchParams.get("timeout"))));
    const answer = (/** @type {string} */ address, /** @type {number} */ index) => ({
      outcome: index < 400 && !address.endsWith("/dead") ? "not_found" : "unavailable",
    });
    response.end(JSON.stringify({ results: addresses.map(answer) }));
  });
  const results = await client.getBatch(["self/dead", ...Array(3000).fill("self/a")]);
  assert.deepEqual([results[0].outcome, results.filter(({ outcome }) => outcome === "not_found").length], ["unavailable", 3000]);
  assert.ok(Math.min(...timeoutsMs) > 9000, `the timeouts are ${timeoutsMs}`);
});

test("reads the rest of a batch after a request without any answer", async (t) => {
  const client = await connectToFakePeer(t, async (request, response) => {
    const { addresses } = JSON.parse(String(await buffer(request)));
    const answer = (/** @type {string} */ address) => ({ outcome: address.endsWith("/dead") ? "unavailable" : "not_found" });
    response.end(JSON.stringify({ results: addresses.map(answer) }));
  });
  const results = await client.getBatch([...Array(2000).fill("self/dead"), "self/a", "self/dead"]);
  assert.deepEqual(
    results.slice(-3).map(({ outcome }) => outcome),
    ["unavailable", "not_found", "unavailable"],
  );
});

test("leaves its peer capacity for other calls during a long batch", async (t) => {
  let runningCount = 0;
  let maxRunningCount = 0;
  const client = await connectToFakePeer(t, async (request, response) => {
    const { addresses } = JSON.parse(String(await buffer(request)));
    maxRunningCount = Math.max(maxRunningCount, (runningCount += addresses.length));
    await sleep(50);
    runningCount -= addresses.length;
    response.end(JSON.stringify({ results: addresses.map(() => ({ outcome: "not_found" })) }));
  });
  const results = await client.getBatch(Array(12_000).fill("self/a"), { timeoutMs: 600_000 });
  assert.deepEqual([results.length, maxRunningCount], [12_000, 1000]);
});

test(
  "applies the timeout and the signal to the files of the data directory",
  { skip: process.platform === "win32" },
  async () => {
    const dataDirectory = mkdtempSync(join(directory, "slow-"));
    const tokenPath = join(dataDirectory, "api-token");
    writeFileSync(tokenPath, peers[0].api_token);
    writeFileSync(join(dataDirectory, "api-url"), peers[0].api_url);
    const client = await PollenClient.connect({ dataDirectory });
    rmSync(tokenPath);
    execFileSync("mkfifo", [tokenPath]);
    await assert.rejects(client.put("a", "x", { timeoutMs: 100 }), { code: "unavailable", outcomeUnknown: false });
    await assert.rejects(client.getStatus({ signal: AbortSignal.timeout(100) }), { name: "TimeoutError" });
    writeFileSync(tokenPath, ""); // This ends the read.
  },
);

test("reports a watch as unavailable if its peer keeps ending it", { timeout: 60_000 }, async (t) => {
  let requestCount = 0;
  const client = await connectToFakePeer(t, (_, response) =>
    requestCount++ % 2 ? response.end() : response.writeHead(503).end(JSON.stringify({ code: "unavailable" })),
  );
  const results = client.watch(["self/a"]);
  assert.equal((await results.next()).value?.outcome, "unavailable");
  await results.return();
});

test("ends a watch with an error if its peer returns with a lower version", { timeout: 60_000 }, async (t) => {
  const key = new OwnerKey();
  const address = `${key.owner}/a`;
  const buildResult = (/** @type {bigint} */ sequence, outcome = "ok") => ({
    address,
    outcome,
    record: encodeRecord(key.sign(writer.networkId, { name: "a", sequence, value: "x" })),
  });
  for (const lower of [buildResult(1n), { address, outcome: "not_found" }]) {
    const events = [buildResult(2n), buildResult(2n, "expired"), buildResult(2n), { address, outcome: "unavailable" }, lower];
    const client = await connectToFakePeer(t, (_, response) => response.end(`data: ${JSON.stringify(events.shift())}\n\n`));
    /** @type {string[]} */
    const outcomes = [];
    const collectOutcomes = async () => {
      for await (const { outcome } of client.watch([address])) outcomes.push(outcome);
    };
    await assert.rejects(collectOutcomes(), { code: "version_lost", message: /sequence 2 of/ });
    assert.deepEqual(outcomes, ["ok", "expired", "unavailable"]);
  }
});

test("fails a blob or a large value that outlasts its lifetime", async (t) => {
  // The real peer gets each write with an expiry that has passed.
  const client = await connectToFakePeer(t, async (request, response) => {
    if (request.method === "GET") return response.end(JSON.stringify({ expires_at: "1000" }));
    await forwardRequest(request, response);
  });
  const expected = { code: "unavailable", message: /lifetime/, outcomeUnknown: false };
  for (const key of [undefined, new OwnerKey()]) {
    await assert.rejects(client.putBlob("x", { key, lifetimeMs: 60_000 }), expected);
    for (const size of [1, 5000])
      await assert.rejects(client.putLargeValue(Buffer.alloc(size), { key, lifetimeMs: 60_000 }), expected);
  }
});

/** Passes request to the real peer. @type {import("node:http").RequestListener} */
async function forwardRequest(request, response) {
  const { method, url, headers } = request;
  const answer = await fetch(peers[0].api_url + url, {
    method,
    headers: { .../** @type {Record<string, string>} */ (headers), authorization: `Bearer ${peers[0].api_token}` },
    body: method === "GET" ? undefined : await buffer(request),
  });
  answer.headers.forEach((value, name) => response.setHeader(name, value));
  response.writeHead(answer.status).end(Buffer.from(await answer.arrayBuffer()));
}

/** @param {import("node:http").ServerResponse} response @param {string} code */
function sendProblem(response, code, outcomeUnknown = false) {
  response.writeHead(500).end(JSON.stringify({ code, detail: code, outcome_unknown: outcomeUnknown }));
}

/** @type {import("../dist/index.js").Change} */
function increment(current) {
  return String(Number(current?.value ?? 0) + 1);
}

test("refuses a precondition that is malformed or would be ignored", async () => {
  const hash = "0".repeat(64);
  for (const ifVersion of [undefined, null, "", "abc", `"${hash}"`, Buffer.from(hash)]) {
    const options = { ifVersion: /** @type {string} */ (ifVersion) };
    await assert.rejects(writer.put("malformed", "x", options), { code: "invalid", message: /ifVersion .* 64 hexadecimal/ });
  }
  await assert.rejects(writer.put("malformed", "x", { ifVersion: hash, ifAbsent: true }), { code: "invalid" });
  const conditional = { ifAbsent: true, timeoutMs: 1000 };
  await assert.rejects(writer.putBlob("x", conditional), { code: "invalid" });
  await assert.rejects(writer.update("malformed", increment, conditional), { code: "invalid" });
  const returnNothing = /** @type {() => never} */ (() => {});
  await assert.rejects(writer.update("malformed", returnNothing), { code: "invalid", outcomeUnknown: false });
  assert.equal(await writer.get("self/malformed"), null);
});

test("repeats an update after an unknown outcome only if it is idempotent", async (t) => {
  /** @type {[string, boolean][]} */
  let failures = [];
  const client = await connectToFakePeer(t, (request, response) => {
    const failure = request.method === "PUT" && failures.shift();
    return failure ? sendProblem(response, ...failure) : forwardRequest(request, response);
  });
  failures = [["unavailable", true]];
  await assert.rejects(client.update("unknown", increment), { code: "unavailable", outcomeUnknown: true });
  failures = [
    ["unavailable", true],
    ["quota", false],
  ];
  await assert.rejects(client.update("unknown", increment, { idempotent: true }), { code: "quota", outcomeUnknown: true });
  failures = Array(100_000).fill(["precondition_failed", false]);
  await assert.rejects(client.update("unknown", increment, { timeoutMs: 200 }), { code: "unavailable", outcomeUnknown: false });
  const hanging = () => new Promise(() => {});
  await assert.rejects(client.update("unknown", hanging, { timeoutMs: 50 }), { code: "unavailable", outcomeUnknown: false });
  failures = [["unavailable", true]];
  await client.update("unknown", increment, { idempotent: true });
  assert.equal(String((await client.get("self/unknown"))?.value), "1");
});

test("continues an idempotent update across a restart of its peer", async (t) => {
  let restartsAtMs = 0;
  const client = await connectToFakePeer(t, (request, response) => {
    if (request.method === "PUT") restartsAtMs ||= performance.now() + 300;
    return performance.now() < restartsAtMs ? response.destroy() : forwardRequest(request, response);
  });
  await client.update("restarted", increment, { idempotent: true });
  assert.equal(String((await client.get("self/restarted"))?.value), "1");
});

test("signs again only if the peer has not sent the superseded record", async (t) => {
  const outcomes = [false, false, true];
  const client = await connectToFakePeer(t, (request, response) =>
    request.method === "PUT" ? sendProblem(response, "superseded", outcomes.shift()) : forwardRequest(request, response),
  );
  await assert.rejects(client.put("a", "x", { key: new OwnerKey() }), { code: "superseded", outcomeUnknown: true });
  assert.deepEqual(outcomes, []);
});

test("sends only the last of the queued puts of a name", async (t) => {
  /** @type {number[]} */
  const sentSizes = [];
  const [refusedSize, unknownSize] = [100, 200];
  const client = await connectToFakePeer(t, (request, response) => {
    const size = Number(request.headers["content-length"]);
    sentSizes.push(size);
    if (size === refusedSize || size === unknownSize) return sendProblem(response, "quota", size === unknownSize);
    return forwardRequest(request, response);
  });
  const putSize = (/** @type {number} */ size, options = {}) =>
    client.put("coalesced", Buffer.alloc(size), options).then(
      () => "saved",
      ({ code, outcomeUnknown }) => (outcomeUnknown ? "unknown" : code),
    );
  const aborted = { signal: AbortSignal.abort("aborted") };
  const conditional = { ifAbsent: true };
  assert.deepEqual(
    await Promise.all([
      putSize(1),
      putSize(2),
      putSize(4097),
      putSize(3),
      putSize(4, conditional),
      putSize(5),
      putSize(6, aborted),
    ]),
    ["saved", "saved", "too_large", "saved", "precondition_failed", "saved", undefined],
  );
  assert.deepEqual(sentSizes.splice(0), [1, 3, 4, 5]);
  assert.deepEqual(await Promise.all([1, 2, 3, refusedSize].map((size) => putSize(size))), ["saved", "saved", "saved", "quota"]);
  assert.deepEqual(sentSizes.splice(0), [1, refusedSize, 3]);
  assert.deepEqual(await Promise.all([1, 2, unknownSize].map((size) => putSize(size))), ["saved", "unavailable", "unknown"]);
  assert.deepEqual(sentSizes.splice(0), [1, unknownSize]);
});

test("gives replaced puts sequences that no conditional write can draw", async () => {
  const key = new OwnerKey();
  const [, ...receipts] = await Promise.all([1, 2, 3, 4].map((size) => writer.put("aligned", Buffer.alloc(size), { key })));
  // A peer draws 1 to 511 above a multiple of 1,024 for conditional writes.
  assert.deepEqual(
    receipts.map(({ sequence }) => sequence % 1024n),
    [1022n, 1023n, 0n],
  );
});

test("asks the peer to refuse an expired record only for a lifetime", async (t) => {
  /** @type {string[]} */
  const queries = [];
  const client = await connectToFakePeer(t, ({ method, url }, response) => {
    if (method === "GET") return response.end(JSON.stringify({ sequence: "1", expires_at: "1000" }));
    queries.push(String(url?.match(/if_newer=\w+&if_expired=\w+/)));
    response.writeHead(503).end(JSON.stringify({ code: "unavailable" }));
  });
  for (const expiry of [{ lifetimeMs: 1000 }, { expiresAt: new Date(1e6) }]) {
    await assert.rejects(client.put("a", "x", { key: new OwnerKey(), ...expiry }), { code: "unavailable" });
  }
  assert.deepEqual(queries, ["if_newer=succeed&if_expired=fail", "if_newer=succeed&if_expired=succeed"]);
});

test("verifies each receipt", async (t) => {
  const headers = { "pollen-sequence": "1" };
  const client = await connectToFakePeer(t, (_, response) => response.writeHead(200, headers).end(buildReceipt()));
  const expected = { code: "invalid", outcomeUnknown: true };
  await client.put("a", "x");
  await assert.rejects(client.put("a", "y"), expected);
  await assert.rejects(client.delete("a"), expected);
  await assert.rejects(client.revoke("a"), expected);
  await assert.rejects(client.putBlob("x"), expected);
  await assert.rejects(client.publish(new OwnerKey().sign(writer.networkId, { name: "a", sequence: 1n, value: "x" })), expected);
  headers["pollen-sequence"] = "";
  await assert.rejects(client.put("a", "x"), expected);
});

test("fails only the address of a forged or substituted record", async (t) => {
  const key = new OwnerKey();
  const genuine = key.sign(writer.networkId, { name: "a", sequence: 1n, value: "x" });
  const results = [{ ...genuine, sequence: 2n }, genuine, genuine].map((record) => ({
    outcome: "ok",
    record: encodeRecord(record),
  }));
  const client = await connectToFakePeer(t, (_, response) => response.end(JSON.stringify({ results })));
  await assert.rejects(client.get(`${key.owner}/a`), /signature/);
  const batch = await client.getBatch(["a", "b", "a"].map((name) => `${key.owner}/${name}`));
  assert.deepEqual(
    batch.map(({ outcome }) => outcome),
    ["invalid", "invalid", "ok"],
  );
});

test("says whether a write to an unresponsive peer may take effect", async (t) => {
  const client = await connectToFakePeer(t, () => {});
  await Promise.all([
    assert.rejects(client.put("a", "sent", { timeoutMs: 10 }), { code: "connection", outcomeUnknown: true }),
    assert.rejects(client.put("a", "queued", { timeoutMs: 10 }), { code: "unavailable", outcomeUnknown: false }),
  ]);
});

test("reports lost and regained freshness once each", { timeout: 60_000 }, async (t) => {
  const key = new OwnerKey();
  const address = `${key.owner}/a`;
  const live = { address, outcome: "ok", record: encodeRecord(key.sign(writer.networkId, { name: "a", sequence: 1n })) };
  const events = [live, live, { address, outcome: "unavailable" }, { address, outcome: "unavailable" }, live];
  const client = await connectToFakePeer(t, (_, response) =>
    events.length
      ? response.end(
          events
            .splice(0)
            .map((event) => `data: ${JSON.stringify(event)}\n\n`)
            .join(""),
        )
      : response.destroy(),
  );
  const outcomes = [];
  for await (const { outcome } of client.watch([address])) if (outcomes.push(outcome) === 4) break;
  assert.deepEqual(outcomes, ["ok", "unavailable", "ok", "unavailable"]);
});

test("watches across a restart of its peer on another port", { timeout: 60_000 }, async (t) => {
  const dataDirectory = join(directory, "watcher");
  const startPeer = () =>
    spawn(join(binDirectory, "pollen"), ["peer", ...networkFlags, "--data-dir", dataDirectory], { stdio: "ignore" });
  const stopPeer = () => Promise.all([once(peer, "exit"), peer.kill("SIGKILL")]);
  let peer = startPeer();
  t.after(stopPeer);
  let watcher;
  while (!(watcher = await PollenClient.connect({ dataDirectory }).catch(() => null)))
    await sleep(20, null, { signal: t.signal });

  const cancellation = new AbortController();
  const results = watcher.watch([`${writer.owner}/presence`], { signal: cancellation.signal });
  assert.equal((await results.next()).value?.outcome, "not_found");
  await writer.put("presence", "online");
  assert.equal(String((await results.next()).value?.record?.value), "online");
  await stopPeer();
  for (const name of ["api-port", "api-token"]) rmSync(join(dataDirectory, name));
  peer = startPeer();
  await writer.put("presence", "away");
  assert.equal(String((await results.next()).value?.record?.value), "away");
  cancellation.abort();
  assert.ok((await results.next()).done);
});

test("changes the role and the upload limit, like pollen set", async () => {
  const client = await PollenClient.connect({ dataDirectory: peers[0].data_dir });
  const status = await client.changeSettings({ role: "client", uploadLimit: 50_000 });
  assert.deepEqual([status.role, status.registered, status.upload.limit], ["client", false, 50_000]);
  await client.put("metered", "x");
  const changed = JSON.parse(runProgram("pollen", "set", "--role", "peer", "--json", "--data-dir", peers[0].data_dir));
  assert.deepEqual([changed.role, changed.upload.limit], ["peer", 50_000]);
});

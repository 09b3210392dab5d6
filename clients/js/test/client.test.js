import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { OwnerKey, PollenClient, encodeRecord, hashRecord } from "../dist/index.js";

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

  test(`saves blobs and expiring values with ${signer}`, async () => {
    const { valueHash } = await writer.putBlob("manifest", { key });
    assert.equal(String(await reader.getBlob(owner, valueHash)), "manifest");
    assert.equal(await reader.getBlob(owner, "0".repeat(64)), null);
    await writer.put("expiring", "x", { key, expiresAt: new Date(4e12) });
    assert.equal((await reader.get(`${owner}/expiring`))?.expiresAt, 4e9);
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

test("shares a key with the command line and with a second device", async () => {
  const keyFile = join(directory, "shared.key");
  const owner = runProgram("pollen", "keygen", "--key", keyFile).trim();
  const key = await OwnerKey.load(keyFile);
  const [first, second] = await Promise.all([writer.put("shared", "0", { key }), reader.put("shared", "1", { key })]);
  assert.equal(runProgram("pollen", "get", ...networkFlags, `${owner}/shared`), first.sequence > second.sequence ? "0" : "1");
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

test("rejects a forged or substituted record from its peer", async (t) => {
  const key = new OwnerKey();
  const genuine = key.sign(writer.networkId, { name: "a", sequence: 1n, value: "x" });
  let record = { ...genuine, sequence: 2n };
  const server = createServer((_, response) => {
    response.end(JSON.stringify({ network_id: writer.networkId, results: [{ outcome: "ok", record: encodeRecord(record) }] }));
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const client = await PollenClient.connect({ url: `http://127.0.0.1:${port}`, token: "unused" });
  await assert.rejects(client.get(`${key.owner}/a`), /signature/);
  record = genuine;
  await assert.rejects(client.get(`${key.owner}/b`), /another record/);
});

test("watches across a restart of its peer", { timeout: 60_000 }, async (t) => {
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
  peer = startPeer();
  await writer.put("presence", "away");
  assert.equal(String((await results.next()).value?.record?.value), "away");
  cancellation.abort();
  assert.ok((await results.next()).done);
});

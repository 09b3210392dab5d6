import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { mkdir, mkdtemp, readFile, rm, stat, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import * as ed25519 from "@noble/ed25519";

import { OwnerKey, decodeRecord, deriveAccount, encodeRecord, hashRecord, verifyRecord } from "../dist/index.js";
import { buildSignedMessage } from "../dist/record.js";

const vectors = JSON.parse(await readFile(new URL("../../../testdata/record_vectors.json", import.meta.url), "utf8"));
const key = new OwnerKey(Buffer.from(vectors.seed, "hex"));

for (const vector of vectors.valid) {
  test(`signs and verifies: ${vector.description}`, () => {
    const record = decodeRecord(vector.record);
    verifyRecord(vectors.network_id, record);
    assert.equal(hashRecord(record), vector.hash);
    assert.deepEqual(encodeRecord(key.sign(vectors.network_id, record)), vector.record);
  });
}

for (const vector of vectors.invalid) {
  test(`rejects: ${vector.description}`, () => {
    assert.throws(() => verifyRecord(vectors.network_id, decodeRecord(vector.record)), { code: "invalid" });
  });
}

test("accepts a signature that is valid only with the cofactor, as peers do", () => {
  const { scalar, pointBytes } = ed25519.utils.getExtendedPublicKey(key.exportSeed());
  const pointOfOrder4 = Buffer.alloc(32);
  for (let sequence = 1n; sequence <= 16n; sequence++) {
    const record = key.sign(vectors.network_id, { name: "a", sequence });
    const hash = createHash("sha512")
      .update(pointOfOrder4)
      .update(pointBytes)
      .update(buildSignedMessage(vectors.network_id, record));
    const response = (BigInt(`0x${hash.digest().reverse().toString("hex")}`) * scalar) % ed25519.Point.CURVE().n;
    const signature = Buffer.concat([pointOfOrder4, Buffer.from(response.toString(16).padStart(64, "0"), "hex").reverse()]);
    verifyRecord(vectors.network_id, { ...record, signature });
  }
});

test("rejects an owner for which anyone can sign", () => {
  const record = {
    ...key.sign(vectors.network_id, { name: "a", sequence: 1n }),
    owner: "a".repeat(52),
    signature: Buffer.alloc(64),
  };
  assert.throws(() => verifyRecord(vectors.network_id, record), { code: "invalid", message: /small order/ });
});

test("refuses to sign invalid drafts", () => {
  const draft = { name: "a", sequence: 1n };
  assert.throws(() => key.sign(vectors.network_id, { ...draft, value: Buffer.alloc(4097) }), { code: "too_large" });
  for (const change of [
    { name: "" },
    { name: "é".repeat(128) },
    { name: "\ud800" },
    { sequence: 0n },
    { expiresAt: Date.now() },
  ]) {
    assert.throws(() => key.sign(vectors.network_id, { ...draft, ...change }), { code: "invalid" });
  }
});

test("saves a private key file once", async (t) => {
  const directory = await mkdtemp(join(tmpdir(), "pollen-js-"));
  t.after(() => rm(directory, { recursive: true }));
  const path = join(directory, "owner.key");
  await key.save(path);
  await assert.rejects(new OwnerKey().save(path), { code: "EEXIST" });
  assert.equal((await OwnerKey.load(path)).owner, key.owner);
  if (process.platform !== "win32") assert.equal((await stat(path)).mode & 0o777, 0o600);
});

test("restricts the access list on Windows before it writes a key", { skip: process.platform !== "linux" }, async (t) => {
  const directory = await mkdtemp(join(tmpdir(), "pollen-js-"));
  const path = join(directory, "owner.key");
  /** @type {(name: string, script: string) => Promise<void>} */
  const writeProgram = (name, script) => writeFile(join(directory, "System32", name), `#!/bin/sh\n${script}\n`, { mode: 0o700 });
  await mkdir(join(directory, "System32"));
  await writeProgram("whoami.exe", `echo '"pc\\user","S-1-5-21-7-1001"'`);
  await writeProgram("icacls.exe", 'echo "$(wc -c <"$1") $*" >"$1.log"');
  process.env.SystemRoot = directory;
  Object.defineProperty(process, "platform", { value: "win32" });
  t.after(() => {
    Object.defineProperty(process, "platform", { value: "linux" });
    return rm(directory, { recursive: true });
  });

  await key.save(path);
  assert.equal(await readFile(`${path}.log`, "utf8"), `0 ${path} /inheritance:r /grant:r *S-1-5-21-7-1001:F\n`);
  assert.equal((await OwnerKey.load(path)).owner, key.owner);
  await writeProgram("icacls.exe", "exit 1");
  await assert.rejects(key.save(`${path}2`));
  await assert.rejects(stat(`${path}2`), { code: "ENOENT" });
});

test("accepts the certificate of an earlier era only in revision 0", async () => {
  /** @param {Uint8Array} message */
  const signBytes = async (message) => Buffer.from(await ed25519.signAsync(message, key.exportSeed()));
  const certified = Buffer.concat([
    Buffer.from("pollen device certificate v1\0"),
    Buffer.from(vectors.network_id, "hex"),
    ed25519.utils.getExtendedPublicKey(key.exportSeed()).pointBytes,
    Buffer.from("0000000000000003", "hex"),
  ]);
  const signature = (await signBytes(certified)).toString("base64");
  /** @type {(sequence: bigint, generation: number | undefined) => Promise<void>} */
  const verifyName = async (sequence, generation) => {
    const certificate = { root: key.owner, device: key.owner, signature, generation };
    const record = { ...key.sign(vectors.network_id, { name: "a", sequence }), owner: deriveAccount(key.owner), certificate };
    record.signature = await signBytes(buildSignedMessage(vectors.network_id, record));
    verifyRecord(vectors.network_id, decodeRecord(encodeRecord(record)));
  };
  await verifyName(3n << 38n, undefined);
  await verifyName(1n << 52n, 3);
  await assert.rejects(verifyName(1n << 52n, undefined), { code: "invalid" });
  await assert.rejects(verifyName((1n << 52n) + (1n << 38n), 3), { code: "invalid" });
});

// Runs a workload of scripts/measure-apis, whose JSON it reads from standard input, and prints the samples.
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { buffer } from "node:stream/consumers";

import { OwnerKey, PollenClient, PollenError } from "./dist/index.js";

const [dataDirectory, keyFile] = process.argv.slice(2);
const { operation, name, addresses, valueSize, repeatCount, target, ticket, itemCount } = JSON.parse(readFileSync(0, "utf8"));
const client = await PollenClient.connect({ dataDirectory });
const key = keyFile ? await OwnerKey.load(keyFile) : undefined;
const preloaded = Buffer.alloc(valueSize, "x");
let [previousHash, baseSequence] = ["", 0];

async function readBatch() {
  for (const { address, outcome, record } of await client.getBatch(addresses, { timeoutMs: 60_000 })) {
    if (!record?.value.equals(preloaded)) throw new Error(`${address}: outcome is ${outcome}, expected the preloaded value`);
  }
  return { outcome: "ok" };
}

/** @type {import("./dist/index.js").Change} */
function increment(current) {
  baseSequence = Number(current?.sequence ?? 0);
  return String(Number(current?.value ?? 0) + 1).padEnd(valueSize);
}

async function write() {
  try {
    const options = operation === "conditional put" && previousHash ? { key, ifVersion: previousHash } : { key };
    const receipt = await (operation === "update"
      ? client.update(name, increment, options)
      : client.put(name, "0".padEnd(valueSize), options));
    previousHash = receipt.hash;
    return { outcome: "ok", sequence: Number(receipt.sequence), baseSequence };
  } catch (error) {
    if (!(error instanceof PollenError) || (!error.outcomeUnknown && error.code !== "unavailable")) throw error;
    return { outcome: error.outcomeUnknown ? "unknown" : "unavailable" };
  }
}

/** @type {Record<string, () => Promise<boolean>>} Each call returns whether its result is the expected one. */
const operations = {
  append: async () => Boolean(await client.appendEntry(target, randomBytes(valueSize), { ticket })),
  "list inbox": async () => (await client.listEntries(target)).length === itemCount,
  "get in account": async () => (await client.get(`${target}/0`))?.value.length === valueSize,
  "list account": async () => (await client.listRecords(target)).filter(({ record }) => record).length === itemCount,
  "large put": async () => Boolean(await client.putLargeValue(randomBytes(valueSize), { key })),
  "large get": async () => (await buffer(client.getLargeValue(target.split("/")[0], target.split("/")[1]))).length === valueSize,
};

async function call() {
  if (operation === "get") return readBatch();
  if (!(operation in operations)) return write();
  if (!(await operations[operation]())) throw new Error(`${operation} of ${target} has an unexpected result`);
  return { outcome: "ok" };
}

const samples = [];
for (let index = 0; index < repeatCount; index++) {
  const start = process.hrtime.bigint();
  const result = await call();
  samples.push({ ...result, duration: Number(process.hrtime.bigint() - start) });
}
console.log(JSON.stringify(samples));

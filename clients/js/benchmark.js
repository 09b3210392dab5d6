// Times the client for scripts/measure-apis. It reads one JSON case from standard input and prints the durations in nanoseconds.
import { readFileSync } from "node:fs";

import { PollenClient } from "./dist/index.js";

const { url, token, operation, addresses, valueSize, repeatCount } = JSON.parse(readFileSync(0, "utf8"));
const client = await PollenClient.connect({ url, token });
const value = Buffer.alloc(valueSize, "x");

async function readBatch() {
  for (const { address, outcome, record } of await client.getBatch(addresses, { timeoutMs: 60_000 })) {
    if (!record?.value.equals(value)) throw new Error(`${address}: outcome is ${outcome}, expected the preloaded value`);
  }
}

const durations = [];
for (let index = 0; index < repeatCount; index++) {
  const start = process.hrtime.bigint();
  await (operation === "put" ? client.put("written", value) : readBatch());
  durations.push(Number(process.hrtime.bigint() - start));
}
console.log(JSON.stringify(durations));

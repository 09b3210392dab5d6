// Exposes the JavaScript client through the line protocol of library_test.go. The arguments are the
// package's entry point, a peer's data directory, a key file (empty if the peer signs) and the names to watch.
import { createInterface } from "node:readline";

const [entryPoint, dataDirectory, keyPath, ...names] = process.argv.slice(2);
const { OwnerKey, PollenClient, encodeRecord, hashRecord } = await import(entryPoint);
const client = await PollenClient.connect({ dataDirectory });
const key = keyPath ? await OwnerKey.load(keyPath) : undefined;

const printReply = (reply) => console.log(JSON.stringify(reply));
const encodeResult = (result) => ({ ...result, ...(result.record && { hash: hashRecord(result.record), record: encodeRecord(result.record) }) });

async function performCall({ Name, Value, IsWrite, IsTombstone, ExpiresAt, TimeoutMs, IsConditional, Base }) {
  const options = { key, timeoutMs: TimeoutMs, expiresAt: ExpiresAt ? new Date(ExpiresAt * 1000) : undefined };
  if (IsConditional) Object.assign(options, Base.Hash ? { ifVersion: Base.Hash } : { ifAbsent: true });
  if (!IsWrite) return encodeResult((await client.getBatch([`self/${Name}`], options))[0]);
  const { hash, sequence } = await (IsTombstone ? client.delete(Name, options) : client.put(Name, Value, options));
  return { outcome: "ok", hash, record: { sequence: String(sequence) } };
}

createInterface({ input: process.stdin })
  .on("line", (line) => {
    const request = JSON.parse(line);
    performCall(request).then(
      (result) => printReply({ id: request.ID, result }),
      (error) => printReply({ id: request.ID, result: { outcome: error.code, detail: String(error) }, isOutcomeUnknown: error.outcomeUnknown }),
    );
  })
  .on("close", () => process.exit());

for await (const result of client.watch(names.map((name) => `self/${name}`))) printReply({ id: 0, result: encodeResult(result) });

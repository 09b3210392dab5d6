// A large value is a hash tree of blobs. docs/records.md gives the format.
import { PollenError } from "./error.js";
import { MAX_VALUE_SIZE, computeHash } from "./record.js";
import { transferChunks } from "./transfer.js";

export const MAX_LARGE_VALUE_SIZE = 1 << 20;

const ROOT_MAGIC = Buffer.from("pollen large v1\0");
const ROOT_HEADER_SIZE = ROOT_MAGIC.length + 4;
const MAX_ROOT_BODY_SIZE = MAX_VALUE_SIZE - ROOT_HEADER_SIZE;
const HASH_SIZE = 32;
/** The queue delays of transferChunks, as in the Go client. */
const [MAX_WRITE_DELAY_MS, MAX_READ_DELAY_MS] = [2000, 150];

type BlobWriter = (value: Buffer) => Promise<unknown>;
type BlobReader = (valueHash: string) => Promise<Buffer | null>;

function splitBuffer(data: Buffer, partSize: number): Buffer[] {
  const length = Math.ceil(data.length / partSize);
  return Array.from({ length }, (_, index) => data.subarray(index * partSize, (index + 1) * partSize));
}

/** Saves the tree of value, each level after the one below, and returns the hash of its root. */
export async function writeTree(value: Buffer, putBlob: BlobWriter): Promise<string> {
  if (value.length > MAX_LARGE_VALUE_SIZE) {
    throw new PollenError("too_large", `value is ${value.length} bytes, limit is ${MAX_LARGE_VALUE_SIZE}`);
  }
  let level = value;
  while (level.length > MAX_ROOT_BODY_SIZE) {
    const chunks = splitBuffer(level, MAX_VALUE_SIZE);
    for await (const _ of transferChunks(chunks, putBlob, MAX_WRITE_DELAY_MS));
    level = Buffer.from(chunks.map((chunk) => computeHash(chunk)).join(""), "hex");
  }
  const root = Buffer.concat([ROOT_MAGIC, Buffer.alloc(4), level]);
  root.writeUInt32BE(value.length, ROOT_MAGIC.length);
  await putBlob(root);
  return computeHash(root);
}

/** Yields the chunks of the value under rootHash, in order. */
export async function* readTree(rootHash: string, getBlob: BlobReader): AsyncGenerator<Buffer, void> {
  const root = await getBlob(rootHash);
  if (!root) throw new PollenError("not_found", `no blob has the hash ${rootHash}`);
  const hasHeader = root.length >= ROOT_HEADER_SIZE && ROOT_MAGIC.equals(root.subarray(0, ROOT_MAGIC.length));
  const size = hasHeader ? root.readUInt32BE(ROOT_MAGIC.length) : Infinity;
  if (size > MAX_LARGE_VALUE_SIZE) throw new PollenError("invalid", `blob ${rootHash} is not the root of a large value`);
  yield* readLevel(root.subarray(ROOT_HEADER_SIZE), size, getBlob);
}

/** Yields the level of the tree under rootBody that has size bytes. */
async function* readLevel(rootBody: Buffer, size: number, getBlob: BlobReader): AsyncGenerator<Buffer, void> {
  if (size <= MAX_ROOT_BODY_SIZE) return yield checkChunk(rootBody, size);
  let remainingSize = size;
  for await (const hashes of readLevel(rootBody, Math.ceil(size / MAX_VALUE_SIZE) * HASH_SIZE, getBlob)) {
    const getChunk = (hash: Buffer) => getBlob(hash.toString("hex"));
    for await (const chunk of transferChunks(splitBuffer(hashes, HASH_SIZE), getChunk, MAX_READ_DELAY_MS)) {
      yield checkChunk(chunk, Math.min(remainingSize, MAX_VALUE_SIZE));
      remainingSize -= MAX_VALUE_SIZE;
    }
  }
}

function checkChunk(chunk: Buffer | null, expectedSize: number): Buffer {
  if (chunk?.length === expectedSize) return chunk;
  throw new PollenError("invalid", `a chunk is ${chunk ? `${chunk.length} bytes` : "missing"}, expected ${expectedSize} bytes`);
}

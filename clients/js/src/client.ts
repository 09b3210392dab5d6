import { randomInt } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { type ApiRequest, Connection, type RequestOptions } from "./connection.js";
import { type ErrorCode, PollenError } from "./error.js";
import type { Draft, OwnerKey } from "./key.js";
import {
  type RecordJson,
  type SignedRecord,
  computeHash,
  decodeRecord,
  encodeRecord,
  hashRecord,
  validateName,
  verifyRecord,
} from "./record.js";
import type { PeerStatus } from "./status.js";

/** The limit of the HTTP API on the addresses of one request. */
const MAX_BATCH_SIZE = 1000;
/** A random step keeps two devices from choosing the same sequence number. */
const MAX_SEQUENCE_STEP = 256;
const MAX_SIGN_ATTEMPTS = 8;
const RECONNECT_DELAY_MS = 500;

/** A peer's data directory, or the URL and token of its API. */
export type ConnectOptions = ({ dataDirectory: string } | { url: string; token: string }) & {
  /** If set, connect fails unless the peer is in this network. */
  networkId?: string;
};

export interface SignOptions extends RequestOptions {
  /** Signs in this process. By default the peer signs, as the owner PollenClient.owner. */
  key?: OwnerKey;
}

export interface PutOptions extends SignOptions {
  expiresAt?: Date;
}

/** Identifies a saved version. */
export interface Receipt {
  owner: string;
  name: string;
  sequence: bigint;
  hash: string;
}

/** The outcome of reading one address. A record has been verified. */
export type Result = { address: string } & (
  | { outcome: "ok" | "deleted" | "expired"; record: SignedRecord }
  | { outcome: "not_found" | "invalid" | "quota" | "unavailable"; record?: undefined; detail: string }
);

type ResultJson = Omit<Result, "record"> & { record?: RecordJson };

/** Reads and writes records through a local `pollen peer`. An address is OWNER/NAME, and OWNER may be "self". */
export class PollenClient {
  readonly networkId: string;
  /** The owner of the records that the peer signs. */
  readonly owner: string;
  readonly #connection: Connection;

  private constructor(connection: Connection, status: PeerStatus) {
    this.#connection = connection;
    this.networkId = status.network_id;
    this.owner = status.owner;
  }

  static async connect(options: ConnectOptions): Promise<PollenClient> {
    const { url, token } = "dataDirectory" in options ? await readEndpoint(options.dataDirectory) : options;
    const connection = new Connection(url, token);
    const status = await connection.callJson<PeerStatus>({ method: "GET", path: "/v1/status" });
    if (options.networkId !== undefined && options.networkId.toLowerCase() !== status.network_id) {
      throw new PollenError("invalid", `the peer is in network ${status.network_id}, expected ${options.networkId}`);
    }
    return new PollenClient(connection, status);
  }

  getStatus(options?: RequestOptions): Promise<PeerStatus> {
    return this.#connection.callJson({ ...options, method: "GET", path: "/v1/status" });
  }

  /** Returns the latest saved version, or null if there is none or it is deleted or expired. */
  async get(address: string, options?: RequestOptions): Promise<SignedRecord | null> {
    const [result] = await this.getBatch([address], options);
    if (result.outcome === "ok") return result.record;
    if (result.record || result.outcome === "not_found") return null;
    throw new PollenError(result.outcome, result.detail);
  }

  /** Returns one result for each address, in order. Each succeeds or fails by itself. */
  async getBatch(addresses: string[], options?: RequestOptions): Promise<Result[]> {
    const results: Result[] = [];
    for (let start = 0; start < addresses.length; start += MAX_BATCH_SIZE) {
      const batch = addresses.slice(start, start + MAX_BATCH_SIZE).map((address) => this.#normalizeAddress(address));
      const body = JSON.stringify({ addresses: batch });
      const response = await this.#connection.callJson<{ results: ResultJson[] }>({
        ...options,
        method: "POST",
        path: "/v1/lookup",
        body,
      });
      results.push(...batch.map((address, index) => this.#verifyResult(address, response.results[index])));
    }
    return results;
  }

  /** Saves value under name. It resolves once a quorum has the record on disk. */
  async put(name: string, value: Uint8Array | string, { key, expiresAt, ...options }: PutOptions = {}): Promise<Receipt> {
    const seconds = expiresAt && Math.max(Math.floor(expiresAt.getTime() / 1000), 1);
    if (key) return this.#signAndPublish(key, { name, value, expiresAt: seconds }, options);
    const query = seconds === undefined ? undefined : { expires_at: String(seconds) };
    return this.#write({ ...options, method: "PUT", path: `/v1/records/${encodePath("self", name)}`, query, body: value });
  }

  /** Saves a tombstone under name. */
  async delete(name: string, { key, ...options }: SignOptions = {}): Promise<Receipt> {
    if (key) return this.#signAndPublish(key, { kind: "tombstone", name }, options);
    return this.#write({ ...options, method: "DELETE", path: `/v1/records/${encodePath("self", name)}` });
  }

  /** Saves a record of any owner and kind that was signed elsewhere. */
  async publish(record: SignedRecord, options?: RequestOptions): Promise<void> {
    const path =
      record.kind === "blob"
        ? `/v1/blobs/${encodePath(record.owner, record.valueHash)}`
        : `/v1/records/${encodePath(record.owner, record.name)}`;
    await this.#connection.call({ ...options, method: "PUT", path, body: JSON.stringify(encodeRecord(record)) });
  }

  /** Returns the lowest sequence number that the network accepts for a record to be signed elsewhere. */
  async getNextSequence(owner: string, name: string, options?: RequestOptions): Promise<bigint> {
    const path = `/v1/next-sequence/${encodePath(owner, name)}`;
    return BigInt((await this.#connection.callJson<{ sequence: string }>({ ...options, method: "GET", path })).sequence);
  }

  /** Saves an immutable value and returns its address for getBlob. */
  async putBlob(
    value: Uint8Array | string,
    { key, ...options }: SignOptions = {},
  ): Promise<{ owner: string; valueHash: string }> {
    if (key) await this.publish(key.sign(this.networkId, { kind: "blob", sequence: 1n, value }), options);
    else await this.#connection.call({ ...options, method: "POST", path: "/v1/blobs/self", body: value });
    return { owner: key?.owner ?? this.owner, valueHash: computeHash(Buffer.from(value)) };
  }

  /** Returns the value of a blob, checked against valueHash, or null. */
  async getBlob(owner: string, valueHash: string, options?: RequestOptions): Promise<Buffer | null> {
    try {
      const { body } = await this.#connection.call({
        ...options,
        method: "GET",
        path: `/v1/blobs/${encodePath(owner, valueHash)}`,
      });
      if (computeHash(body) !== valueHash.toLowerCase())
        throw new PollenError("invalid", `the blob does not match the hash ${valueHash}`);
      return body;
    } catch (error) {
      if (hasCode(error, "not_found")) return null;
      throw error;
    }
  }

  /**
   * Yields the current state of each address, then its newer versions in order. It reconnects after a restart of the peer,
   * and ends when signal aborts or the caller leaves the loop.
   */
  async *watch(addresses: string[], { signal }: Pick<RequestOptions, "signal"> = {}): AsyncGenerator<Result, void> {
    const body = JSON.stringify({ addresses: addresses.map((address) => this.#normalizeAddress(address)) });
    const delivered = new Map<string, string>();
    while (!signal?.aborted) {
      try {
        for await (const json of this.#connection.streamEvents<ResultJson>({ method: "POST", path: "/v1/watch", body, signal })) {
          const result = this.#verifyResult(json.address, json);
          const rank = rankResult(result);
          if (rank > (delivered.get(result.address) ?? "")) {
            delivered.set(result.address, rank);
            yield result;
          }
        }
      } catch (error) {
        if (!signal?.aborted && !hasCode(error, "connection")) throw error;
      }
      await sleep(RECONNECT_DELAY_MS, undefined, { signal }).catch(() => {}); // The loop condition handles an abort.
    }
  }

  async #write(request: ApiRequest): Promise<Receipt> {
    const { headers, body } = await this.#connection.call(request);
    // The header keeps all 64 bits, unlike a JSON number.
    return { ...JSON.parse(body.toString()), sequence: BigInt(String(headers["pollen-sequence"])) };
  }

  async #signAndPublish(
    key: OwnerKey,
    draft: Omit<Draft, "sequence"> & { name: string },
    options: RequestOptions,
  ): Promise<Receipt> {
    for (let attempt = 1; ; attempt++) {
      const sequence = (await this.getNextSequence(key.owner, draft.name, options)) + BigInt(randomInt(MAX_SEQUENCE_STEP));
      const record = key.sign(this.networkId, { ...draft, sequence });
      try {
        await this.publish(record, options);
        return { owner: key.owner, name: draft.name, sequence, hash: hashRecord(record) };
      } catch (error) {
        if (!hasCode(error, "superseded") || attempt === MAX_SIGN_ATTEMPTS) throw error;
      }
      await sleep(randomInt(10 << attempt));
    }
  }

  #normalizeAddress(address: string): string {
    const [owner, ...segments] = address.split("/");
    const name = segments.join("/");
    validateName(name);
    return `${owner.toLowerCase() === "self" ? this.owner : owner.toLowerCase()}/${name}`;
  }

  #verifyResult(address: string, json: ResultJson): Result {
    const record = json.record && decodeRecord(json.record);
    if (record) {
      verifyRecord(this.networkId, record);
      const isIntact = json.outcome !== "ok" || (record.kind === "value" && computeHash(record.value) === record.valueHash);
      if (`${record.owner}/${record.name}` !== address || !isIntact)
        throw new PollenError("invalid", `the peer returned another record for ${address}`);
    }
    return { ...json, record } as Result;
  }
}

async function readEndpoint(dataDirectory: string): Promise<{ url: string; token: string }> {
  const readLine = async (name: string) => (await readFile(join(dataDirectory, name), "utf8")).trim();
  try {
    return { url: await readLine("api-url"), token: await readLine("api-token") };
  } catch (error) {
    throw new PollenError("connection", `no peer has started in ${dataDirectory}: ${error}`, { cause: error });
  }
}

function encodePath(owner: string, name: string): string {
  validateName(name);
  return `${encodeURIComponent(owner)}/${encodeURIComponent(name)}`;
}

function hasCode(error: unknown, code: ErrorCode): boolean {
  return error instanceof PollenError && error.code === code;
}

/** Returns a string that sorts the results of one address by sequence, record hash and expiry. */
function rankResult({ record, outcome }: Result): string {
  return record ? `${record.sequence.toString(16).padStart(16, "0")}${hashRecord(record)}${outcome === "expired" ? 1 : 0}` : "0";
}

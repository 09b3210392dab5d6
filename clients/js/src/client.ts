import { randomUUID } from "node:crypto";

import { type NextSequence, reserveWithBallot } from "./ballot.js";
import { type ApiRequest, Connection, type PeerLocation } from "./connection.js";
import { Deadline, type RequestOptions } from "./deadline.js";
import { PollenError, hasCode, replaceErrorWithNull } from "./error.js";
import type { OwnerKey } from "./key.js";
import { readTree, writeTree } from "./large.js";
import { decodeOwner } from "./owner.js";
import { type ExpectedRecord, type Receipt, verifyReceipt } from "./receipt.js";
import {
  REVOCATION_SEQUENCE,
  type SignedRecord,
  computeHash,
  decodeRecord,
  encodeRecord,
  validateName,
  verifyRecord,
} from "./record.js";
import type { Result, ResultJson } from "./result.js";
import type { PeerStatus } from "./status.js";
import { TimeQueryPool } from "./timequery.js";
import { ChangeFilter, streamResults } from "./watch.js";
import { type PendingWrite, type StoredWrite, WriteQueue, computeLiveUntil, startWrite } from "./write.js";

/** The limit of the HTTP API on the addresses of one request. */
const MAX_BATCH_SIZE = 1000;

export type ConnectOptions = PeerLocation & {
  /** If set, connect fails unless the peer is in this network. */
  networkId?: string;
};

export interface ReadOptions extends RequestOptions {
  /** Asks a quorum of members, which also finds writes that are stored but not yet saved. */
  quorum?: boolean;
}

export interface SignOptions extends RequestOptions {
  /** Signs in this process. By default the peer signs, as the owner PollenClient.owner. */
  key?: OwnerKey;
}

export interface PutOptions extends SignOptions {
  /** The time until the value expires, rounded up to seconds. It needs no correct local clock. */
  lifetimeMs?: number;
  /** The network's time at which the value expires. */
  expiresAt?: Date;
}

export interface Settings {
  /** A "client" takes no slots, and serves those that it has until it is replaced. */
  role?: PeerStatus["role"];
  /** In bytes per second, from 8,000. Zero selects the default. */
  uploadLimit?: number;
}

export interface BlobAddress {
  owner: string;
  valueHash: string;
  /** Absent if the blob never expires. A read must name it. */
  expiresAt?: Date;
}

/** The expiry in a blob's address. If it is the end of a lifetime, the blob is not sent after it. */
interface BlobExpiry {
  address: Pick<BlobAddress, "expiresAt">;
  /** Set if the expiry stands for a lifetime. */
  liveUntilMs?: number;
}

export type BlobReadOptions = ReadOptions & Pick<BlobAddress, "expiresAt">;

/** Reads and writes records through a local `pollen peer`. An address is OWNER/NAME, and OWNER may be "self". */
export class PollenClient {
  readonly networkId: string;
  /** The owner of the records that the peer signs. */
  readonly owner: string;
  readonly #timeQueries = new TimeQueryPool<BlobExpiry>();
  readonly #connection: Connection;
  readonly #writeQueue = new WriteQueue();

  private constructor(connection: Connection, status: PeerStatus) {
    this.#connection = connection;
    this.networkId = connection.networkId = status.network_id;
    this.owner = status.owner;
  }

  static async connect(options: ConnectOptions): Promise<PollenClient> {
    const connection = new Connection({ ...options });
    const status = await connection.callJson<PeerStatus>({ method: "GET", path: "/v1/status" }, new Deadline());
    if (options.networkId !== undefined && options.networkId.toLowerCase() !== status.network_id) {
      throw new PollenError("invalid", `the peer is in network ${status.network_id}, expected ${options.networkId}`);
    }
    return new PollenClient(connection, status);
  }

  async getStatus(options?: RequestOptions): Promise<PeerStatus> {
    return this.#connection.callJson({ method: "GET", path: "/v1/status" }, new Deadline(options));
  }

  /** Changes the peer's settings until it stops, and returns its new status. */
  async changeSettings({ role, uploadLimit }: Settings, options?: RequestOptions): Promise<PeerStatus> {
    const query: Record<string, string> = {};
    if (role !== undefined) query.role = role;
    if (uploadLimit !== undefined) query.upload_limit = String(uploadLimit);
    return this.#connection.callJson({ method: "POST", path: "/v1/settings", query }, new Deadline(options));
  }

  /** Returns the latest saved version, or null if there is none or it is deleted, revoked or expired. */
  async get(address: string, options?: ReadOptions): Promise<SignedRecord | null> {
    const [result] = await this.getBatch([address], options);
    if (result.outcome === "ok") return result.record;
    if (result.record || result.outcome === "not_found") return null;
    throw new PollenError(result.outcome, result.detail);
  }

  /** Returns one result for each address, in order. Each succeeds or fails by itself. */
  async getBatch(addresses: string[], options?: ReadOptions): Promise<Result[]> {
    const parsed = addresses.map((address): string | Result => {
      try {
        return this.#normalizeAddress(address);
      } catch (error) {
        if (!hasCode(error, "invalid")) throw error;
        return { address, outcome: "invalid", detail: (error as Error).message };
      }
    });
    const results = await this.#lookUpAll(
      parsed.filter((entry) => typeof entry === "string"),
      options,
    );
    let position = 0;
    return parsed.map((entry) => (typeof entry === "string" ? results[position++] : entry));
  }

  async #lookUpAll(normalized: string[], options?: ReadOptions): Promise<Result[]> {
    const deadline = new Deadline(options);
    if (normalized.length <= MAX_BATCH_SIZE) return this.#lookUpInParts(normalized, options, deadline, 0);
    // One unavailable address makes its request last until the timeout. So time is kept for a second attempt of such addresses.
    const results = await this.#lookUpInParts(normalized, options, deadline, 1);
    const failedIndexes = results.flatMap(({ outcome }, index) => (outcome === "unavailable" ? [index] : []));
    const failedAddresses = failedIndexes.map((index) => normalized[index]);
    for (const [position, result] of (await this.#lookUpInParts(failedAddresses, options, deadline, 0)).entries()) {
      results[failedIndexes[position]] = result;
    }
    return results;
  }

  /** Saves value under name. It takes effect at most once, and outranks the earlier calls of this client, even failed ones. */
  put(name: string, value: Uint8Array | string, options?: PutOptions): Promise<Receipt> {
    return this.startPut(name, value, options).saved;
  }

  /** Saves a tombstone under name, like put. */
  delete(name: string, options?: SignOptions): Promise<Receipt> {
    return this.startDelete(name, options).saved;
  }

  /** Deletes name permanently: every later write of it fails with the code "revoked", whoever holds the key. */
  revoke(name: string, options?: SignOptions): Promise<Receipt> {
    return this.startRevoke(name, options).saved;
  }

  /** Saves an immutable value and returns its address for getBlob. */
  putBlob(value: Uint8Array | string, options?: PutOptions): Promise<BlobAddress> {
    return this.startPutBlob(value, options).saved;
  }

  /** Saves a record of any owner and kind that was signed elsewhere. */
  publish(record: SignedRecord, options?: RequestOptions): Promise<void> {
    return this.startPublish(record, options).saved;
  }

  startPut(name: string, value: Uint8Array | string, options: PutOptions = {}): PendingWrite<Receipt> {
    return startWrite(options, (deadline) =>
      this.#storeNamed(options.key, { kind: "value", name, value: Buffer.from(value) }, encodeExpiry(options), deadline),
    );
  }

  startDelete(name: string, options: SignOptions = {}): PendingWrite<Receipt> {
    return startWrite(options, (deadline) =>
      this.#storeNamed(options.key, { kind: "tombstone", name, value: Buffer.alloc(0) }, undefined, deadline),
    );
  }

  startRevoke(name: string, { key, ...options }: SignOptions = {}): PendingWrite<Receipt> {
    const draft = { kind: "revocation", name, value: Buffer.alloc(0), sequence: REVOCATION_SEQUENCE, expiresAt: 0 } as const;
    return startWrite(options, (deadline) =>
      this.#enqueueWrite(key, name, deadline, async () =>
        key
          ? this.#storeSigned(key.sign(this.networkId, draft), deadline)
          : this.#storeOwn({ method: "PUT", path: `/v1/revocations/${encodePath("self", name)}` }, draft, deadline),
      ),
    );
  }

  startPutBlob(value: Uint8Array | string, { key, ...options }: PutOptions = {}): PendingWrite<BlobAddress> {
    return startWrite(options, async (deadline) =>
      this.#storeBlob(key, Buffer.from(value), await this.#resolveExpiry(options, deadline), deadline),
    );
  }

  startPublish(record: SignedRecord, options?: RequestOptions): PendingWrite<void> {
    return startWrite(options, async (deadline) => ({ ...(await this.#storeSigned(record, deadline)), value: undefined }));
  }

  /** Returns the sequence number that put would choose, for a record to be signed elsewhere. Each call returns a higher one. */
  async getNextSequence(owner: string, name: string, options?: RequestOptions): Promise<bigint> {
    return BigInt((await this.#reserveSequence(owner, name, new Deadline(options))).sequence);
  }

  /** Returns the value of a blob, checked against valueHash, or null if there is none or it has expired. */
  async getBlob(owner: string, valueHash: string, options?: BlobReadOptions): Promise<Buffer | null> {
    return replaceErrorWithNull("expired", this.#readBlob(owner, valueHash, options));
  }

  /** Saves up to 1 MiB as blobs and returns the address for getLargeValue. Without timeoutMs, each blob has the default timeout. */
  async putLargeValue(value: Uint8Array | string, { lifetimeMs, expiresAt, ...options }: PutOptions = {}): Promise<BlobAddress> {
    const getOptions = shareTimeout(options);
    const body = Buffer.from(value);
    const expiry = await this.#resolveExpiry({ lifetimeMs, expiresAt }, new Deadline(options));
    const valueHash = await writeTree(body, (chunk) =>
      startWrite(getOptions(), (deadline) => this.#storeBlob(options.key, Buffer.from(chunk), expiry, deadline)),
    );
    return { owner: options.key?.owner ?? this.owner, valueHash, ...expiry.address };
  }

  /** Yields the verified chunks of a large value, in order. It fails with the code "not_found" or "expired" if there is none. */
  getLargeValue(owner: string, valueHash: string, options: BlobReadOptions = {}): AsyncGenerator<Buffer, void> {
    const getOptions = shareTimeout(options);
    return readTree(valueHash, (hash) => this.#readBlob(owner, hash, getOptions()));
  }

  /**
   * Yields the current state of each address, then its newer versions in order. When it can no longer vouch for a state, it
   * yields "unavailable" once, and later the current state again. It reconnects after a restart of the peer, and ends when
   * signal aborts or the caller leaves the loop.
   */
  async *watch(addresses: string[], { signal }: Pick<RequestOptions, "signal"> = {}): AsyncGenerator<Result, void> {
    const filter = new ChangeFilter();
    const normalized = addresses.map((address) => this.#normalizeAddress(address));
    for await (const json of streamResults(this.#connection, normalized, signal)) {
      const result = this.#verifyResult(json.address, json);
      if (filter.admitResult(result)) yield result;
    }
  }

  async #readBlob(owner: string, valueHash: string, options?: BlobReadOptions): Promise<Buffer | null> {
    const path = encodeBlobPath(this.#normalizeOwner(owner), valueHash, encodeTime(options?.expiresAt));
    const request: ApiRequest = { method: "GET", path, query: encodeReadQuery(options) };
    const response = await replaceErrorWithNull("not_found", this.#connection.call(request, new Deadline(options)));
    if (response && computeHash(response.body) !== valueHash.toLowerCase()) {
      throw new PollenError("invalid", `the blob does not match the hash ${valueHash}`);
    }
    return response && response.body;
  }

  /** Returns the expiry of a blob's address, which is a whole second of the network's time. */
  async #resolveExpiry(options: PutOptions, deadline: Deadline): Promise<BlobExpiry> {
    const query = encodeExpiry(options);
    if (!query) return { address: {} };
    if (query.expires_in === undefined) return { address: { expiresAt: new Date(Number(query.expires_at) * 1000) } };
    return this.#timeQueries.awaitResult(query.expires_in, deadline, async (attempt) => {
      const liveUntilMs = computeLiveUntil(query.expires_in);
      // The name only selects the group to ask, and the peer keeps no file for a number with a ballot.
      const { expires_at } = await this.#reserveSequence("self", randomUUID(), attempt, { ...query, ballot: "true" });
      return { address: { expiresAt: new Date(Number(expires_at) * 1000) }, liveUntilMs };
    });
  }

  async #storeBlob(
    key: OwnerKey | undefined,
    value: Buffer,
    { address, liveUntilMs }: BlobExpiry,
    deadline: Deadline,
  ): Promise<StoredWrite<BlobAddress>> {
    const draft = { kind: "blob", name: "", value, sequence: 1n, expiresAt: encodeTime(address.expiresAt) } as const;
    const query = { if_expired: liveUntilMs === undefined ? "succeed" : "fail" };
    const stored = await (key
      ? this.#storeSigned(key.sign(this.networkId, draft), deadline, query)
      : this.#storeOwn(
          { method: "POST", path: "/v1/blobs/self", query: { ...query, ...encodeExpiry(address) } },
          draft,
          deadline,
        ));
    return this.#addLifetimeCheck(
      { ...stored, value: { owner: stored.value.owner, valueHash: computeHash(value), ...address } },
      liveUntilMs,
      deadline,
    );
  }

  /** The lifetime may have begun late in the call, so the network time decides once liveUntilMs has passed. */
  #addLifetimeCheck<Value>(stored: StoredWrite<Value>, liveUntilMs: number | undefined, deadline: Deadline): StoredWrite<Value> {
    if (liveUntilMs === undefined) return stored;
    const checkLive = async () => {
      if (performance.now() < liveUntilMs) return true;
      const nextSecond = await this.#resolveExpiry({ lifetimeMs: 1000 }, deadline).catch(() => deadline.signal?.throwIfAborted());
      return !!nextSecond && encodeTime(nextSecond.address.expiresAt) <= stored.expiresAt;
    };
    return { ...stored, checkLive };
  }

  async #store(request: ApiRequest, expected: ExpectedRecord, deadline: Deadline): Promise<StoredWrite<Receipt>> {
    const response = await this.#connection.call({ ...request, query: { ...request.query, wait: "stored" } }, deadline);
    return verifyReceipt(response, expected);
  }

  #storeSigned(record: SignedRecord, deadline: Deadline, query?: ApiRequest["query"]): Promise<StoredWrite<Receipt>> {
    return this.#store({ ...buildPublishRequest(record), query }, record, deadline);
  }

  /** Sends a request that makes the peer sign draft. */
  #storeOwn(request: ApiRequest, draft: Omit<ExpectedRecord, "owner">, deadline: Deadline): Promise<StoredWrite<Receipt>> {
    return this.#store({ ...request, body: draft.value, owner: this.owner }, { ...draft, owner: this.owner }, deadline);
  }

  /** Sends the put or deletion for the peer to sign, or with key, the equivalent signed record. */
  #storeNamed(
    key: OwnerKey | undefined,
    draft: Pick<SignedRecord, "kind" | "name" | "value">,
    expiry: ApiRequest["query"],
    deadline: Deadline,
  ): Promise<StoredWrite<Receipt>> {
    const path = `/v1/records/${encodePath("self", draft.name)}`;
    const { expires_at, ...lifetime } = expiry ?? {};
    const expiresAt = lifetime.expires_in ? undefined : Number(expires_at ?? 0);
    return this.#enqueueWrite(key, draft.name, deadline, async () => {
      const method = draft.kind === "tombstone" ? "DELETE" : "PUT";
      const liveUntilMs = computeLiveUntil(lifetime.expires_in);
      if (!key)
        return this.#addLifetimeCheck(
          await this.#storeOwn({ method, path, query: expiry }, { ...draft, expiresAt }, deadline),
          liveUntilMs,
          deadline,
        );
      const next = await reserveWithBallot(
        deadline,
        () => this.#reserveSequence(key.owner, draft.name, deadline, { ...lifetime, ballot: "true" }),
        (ballot) => this.#storeSigned(key.sign(this.networkId, ballot), deadline, { if_newer: "succeed" }),
      );
      const chosen = { sequence: BigInt(next.sequence), expiresAt: expiresAt ?? Number(next.expires_at) };
      const query = { if_newer: "succeed", if_expired: lifetime.expires_in ? "fail" : "succeed" };
      const stored = await this.#storeSigned(key.sign(this.networkId, { ...draft, ...chosen }), deadline, query);
      return this.#addLifetimeCheck(stored, liveUntilMs, deadline);
    });
  }

  #enqueueWrite<Value>(key: OwnerKey | undefined, name: string, deadline: Deadline, write: () => Promise<Value>): Promise<Value> {
    return this.#writeQueue.enqueue(`${key?.owner ?? this.owner}/${name}`, deadline, write);
  }

  /** Makes one request at a time, which leaves the peer capacity for other calls. They share the time equally with spareCount more. */
  async #lookUpInParts(
    addresses: string[],
    options: ReadOptions | undefined,
    deadline: Deadline,
    spareCount: number,
  ): Promise<Result[]> {
    const results: Result[] = [];
    for (let start = 0; start < addresses.length; start += MAX_BATCH_SIZE) {
      const shareCount = Math.ceil((addresses.length - start) / MAX_BATCH_SIZE) + spareCount;
      const share = new Deadline({ signal: deadline.signal, timeoutMs: deadline.getRemainingMs() / shareCount });
      results.push(...(await this.#lookUp(addresses.slice(start, start + MAX_BATCH_SIZE), options, share)));
    }
    return results;
  }

  /** Makes one request. If the peer has no time left for it, each of its addresses is unavailable. */
  async #lookUp(addresses: string[], options: ReadOptions | undefined, deadline: Deadline): Promise<Result[]> {
    const body = JSON.stringify({ addresses });
    const request: ApiRequest = { method: "POST", path: "/v1/lookup", query: encodeReadQuery(options), body };
    try {
      const { results } = await this.#connection.callJson<{ results: ResultJson[] }>(request, deadline);
      return addresses.map((address, index) => this.#verifyResult(address, results[index]));
    } catch (error) {
      if (!hasCode(error, "unavailable")) throw error;
      return addresses.map((address) => ({ address, outcome: "unavailable", detail: (error as Error).message }));
    }
  }

  #reserveSequence(owner: string, name: string, deadline: Deadline, query?: ApiRequest["query"]) {
    const path = `/v1/next-sequence/${encodePath(this.#normalizeOwner(owner), name)}`;
    return this.#connection.callJson<NextSequence>({ method: "GET", path, query }, deadline);
  }

  #normalizeAddress(address: string): string {
    const [owner, ...segments] = address.split("/");
    const name = segments.join("/");
    validateName(name);
    decodeOwner(this.#normalizeOwner(owner));
    return `${this.#normalizeOwner(owner)}/${name}`;
  }

  #normalizeOwner(owner: string): string {
    return owner.toLowerCase() === "self" ? this.owner : owner.toLowerCase();
  }

  /** Returns json, or the outcome "invalid" if its record is not an authentic one of address. */
  #verifyResult(address: string, json: ResultJson): Result {
    if (!json.record) return json as Result;
    try {
      const record = decodeRecord(json.record);
      verifyRecord(this.networkId, record);
      const isIntact = json.outcome !== "ok" || (record.kind === "value" && computeHash(record.value) === record.valueHash);
      if (`${record.owner}/${record.name}` === address && isIntact) return { ...json, record } as Result;
      return { address, outcome: "invalid", detail: `the peer returned another record for ${address}` };
    } catch (error) {
      return { address, outcome: "invalid", detail: `the peer returned an invalid record for ${address}: ${error}` };
    }
  }
}

/** Returns a function that gives each step of a call the time that is left of options.timeoutMs, if that is set. */
function shareTimeout<Options extends RequestOptions>(options: Options): () => Options {
  const deadline = new Deadline(options);
  return () => (options.timeoutMs === undefined ? options : { ...options, timeoutMs: deadline.getRemainingMs() });
}

function encodeReadQuery({ quorum }: ReadOptions = {}): ApiRequest["query"] {
  return quorum ? { quorum: "true" } : undefined;
}

/** Returns Unix seconds, in which 0 means never. */
function encodeTime(expiresAt?: Date): number {
  return expiresAt ? Math.max(Math.floor(expiresAt.getTime() / 1000), 1) : 0;
}

function encodeBlobPath(owner: string, valueHash: string, expiresAt: number): string {
  return `/v1/blobs/${encodePath(owner, expiresAt === 0 ? valueHash : `${valueHash}@${expiresAt}`)}`;
}

function encodeExpiry({ lifetimeMs, expiresAt }: PutOptions): ApiRequest["query"] {
  if (lifetimeMs === undefined) return expiresAt && { expires_at: String(encodeTime(expiresAt)) };
  if (expiresAt) throw new PollenError("invalid", "lifetimeMs and expiresAt are both set, expected at most one");
  if (!(lifetimeMs >= 1000)) throw new PollenError("invalid", `lifetimeMs is ${lifetimeMs}, minimum is 1000`);
  return { expires_in: String(Math.ceil(lifetimeMs / 1000)) };
}

function buildPublishRequest(record: SignedRecord): ApiRequest {
  const path =
    record.kind === "blob"
      ? encodeBlobPath(record.owner, record.valueHash, record.expiresAt)
      : `/v1/records/${encodePath(record.owner, record.name)}`;
  return { method: "PUT", path, body: JSON.stringify(encodeRecord(record)) };
}

function encodePath(owner: string, name: string): string {
  validateName(name);
  return `${encodeURIComponent(owner)}/${encodeURIComponent(name)}`;
}

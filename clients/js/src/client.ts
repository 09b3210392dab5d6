import { type ApiRequest, Connection, type PeerLocation } from "./connection.js";
import { Deadline, type RequestOptions } from "./deadline.js";
import { PollenError, hasCode, replaceErrorWithNull } from "./error.js";
import {
  type AppendOptions,
  type Entry,
  type InboxLimits,
  type InboxResult,
  MAX_ACKNOWLEDGED_COUNT,
  decodeEntries,
  streamInbox,
} from "./inbox.js";
import type { OwnerKey } from "./key.js";
import { readTree, writeTree } from "./large.js";
import { decodeOwner, encodeOwner } from "./owner.js";
import { encodeBlobPath, encodePath, encodeTime } from "./path.js";
import { type Precondition, encodePrecondition, rejectPrecondition } from "./precondition.js";
import { WriteQueue } from "./queue.js";
import { type Receipt, buildReceipt } from "./receipt.js";
import { type ReceiveSteps, runReceive } from "./receive.js";
import {
  type SignedRecord,
  computeHash,
  copyValue,
  decodeRecord,
  deriveAccount,
  encodeRecord,
  hashRecord,
  validateFields,
  validateName,
  verifyRecord,
} from "./record.js";
import type { Result, ResultJson, VerifiedRecord } from "./result.js";
import type { PeerStatus } from "./status.js";
import { type Change, runUpdate } from "./update.js";
import { type WatchContext, Watcher } from "./watch.js";
import { type Expiry, type Write, Writer, encodeExpiry } from "./writer.js";

/** The limit of the HTTP API on the addresses of one request. */
const MAX_BATCH_SIZE = 1000;

export type ConnectOptions = PeerLocation & {
  /** If set, connect fails unless the peer is in this network. */
  networkId?: string;
};

export interface ReadOptions extends RequestOptions {
  /** Has no effect, because every read has the votes of a quorum. */
  quorum?: boolean;
}

export interface SignOptions extends RequestOptions {
  /** Signs in this process. By default the peer signs, as the owner PollenClient.owner. */
  key?: OwnerKey;
}

export interface AccountOptions {
  /** Writes the name of this account, of which the peer's owner is a device. "self" is the account of that owner. */
  account?: string;
}

export interface DeleteOptions extends SignOptions, AccountOptions, Precondition {}

export interface PutOptions extends DeleteOptions, Expiry {}

export interface Account {
  /** Takes the place of an owner in the addresses of the account. */
  account: string;
  devices: string[];
}

export interface BlobOptions extends SignOptions, Expiry {}

export interface UpdateOptions extends SignOptions, AccountOptions, Expiry {
  /** Declares that the change does no harm if it is applied twice, so that update continues after an unknown outcome. */
  idempotent?: boolean;
}

/** A write in progress. Both fields hold one promise, which resolves once every read finds the write or a newer version. */
export interface PendingWrite<Value> {
  stored: Promise<Value>;
  saved: Promise<Value>;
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

export type BlobReadOptions = ReadOptions & Pick<BlobAddress, "expiresAt">;

/** Reads and writes records through a local `pollen peer`. An address is OWNER/NAME, and OWNER may be "self". */
export class PollenClient {
  readonly networkId: string;
  /** The owner of the records that the peer signs. */
  readonly owner: string;
  readonly #connection: Connection;
  readonly #writer: Writer;
  readonly #writeQueue = new WriteQueue();
  /** For each inbox name, the IDs of the entries that receiveEntries has handled and not acknowledged. */
  readonly #unacknowledged = new Map<string, Set<string>>();

  private constructor(connection: Connection, status: PeerStatus) {
    this.#connection = connection;
    this.networkId = connection.networkId = status.network_id;
    this.owner = status.owner;
    this.#writer = new Writer(connection, this.networkId, this.owner);
  }

  static async connect(options: ConnectOptions): Promise<PollenClient> {
    const [connection, { networkId }] = [new Connection({ ...options }), options];
    const status = await connection.callJson<PeerStatus>({ method: "GET", path: "/v1/status" }, new Deadline());
    if (networkId !== undefined && networkId.toLowerCase() !== status.network_id) {
      throw new PollenError("invalid", `the peer is in network ${status.network_id}, expected ${networkId}`);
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
  async get(address: string, options?: ReadOptions): Promise<VerifiedRecord | null> {
    return extractValue((await this.getBatch([address], options))[0]);
  }

  /**
   * Returns one result for each address, in order. Each succeeds or fails by itself. Without timeoutMs, a batch
   * continues while it gets answers.
   */
  async getBatch(addresses: string[], options?: ReadOptions): Promise<Result[]> {
    const parsed = addresses.map((address): string | Result => {
      try {
        return this.#normalizeAddress(address);
      } catch (error) {
        if (!hasCode(error, "invalid")) throw error;
        return { address, outcome: "invalid", detail: (error as Error).message };
      }
    });
    const normalized = parsed.filter((entry) => typeof entry === "string");
    const results =
      options?.timeoutMs === undefined && normalized.length > MAX_BATCH_SIZE
        ? await this.#lookUpWhileAnswered(normalized, options?.signal)
        : await this.#lookUpAll(normalized, new Deadline(options));
    let position = 0;
    return parsed.map((entry) => (typeof entry === "string" ? results[position++] : entry));
  }

  /**
   * Gives each request the default timeout, and its unavailable addresses another turn if it has any answer. After a request
   * without one, all waiting addresses share one timeout, because they may be in other ranges.
   */
  async #lookUpWhileAnswered(normalized: string[], signal?: AbortSignal): Promise<Result[]> {
    const results = new Array<Result>(normalized.length);
    const waitingIndexes = normalized.map((_, index) => index);
    for (let isAnswered = true; waitingIndexes.length > 0;) {
      const indexes: number[] = waitingIndexes.splice(0, isAnswered ? MAX_BATCH_SIZE : Infinity);
      const addresses = indexes.map((index) => normalized[index]);
      for (const [position, result] of (await this.#lookUpInParts(addresses, new Deadline({ signal }), 0)).entries()) {
        results[indexes[position]] = result;
      }
      const failedIndexes = indexes.filter((index) => results[index].outcome === "unavailable");
      isAnswered = failedIndexes.length < indexes.length;
      if (isAnswered) for (const index of failedIndexes) waitingIndexes.push(index);
    }
    return results;
  }

  async #lookUpAll(normalized: string[], deadline: Deadline): Promise<Result[]> {
    if (normalized.length === 0) return [];
    if (normalized.length <= MAX_BATCH_SIZE) return this.#lookUp(normalized, deadline);
    // One unavailable address makes its request last until the timeout. So time is kept for a second attempt of such addresses.
    const results = await this.#lookUpInParts(normalized, deadline, 1);
    const failedIndexes = results.flatMap(({ outcome }, index) => (outcome === "unavailable" ? [index] : []));
    const failedAddresses = failedIndexes.map((index) => normalized[index]);
    for (const [position, result] of (await this.#lookUpInParts(failedAddresses, deadline, 0)).entries()) {
      results[failedIndexes[position]] = result;
    }
    return results;
  }

  /** Saves value under name. It takes effect at most once, and outranks every write that was sent before the call. */
  async put(name: string, value: Uint8Array | string, options: PutOptions = {}): Promise<Receipt> {
    return this.#enqueueWrite({ kind: "value", name, value: copyValue(value), expiry: encodeExpiry(options) }, options);
  }

  /**
   * Reads name, and saves the result of change unless another write has come between. In that case it starts again.
   * If it resolves, the change was applied exactly once. If it rejects with outcomeUnknown or because its signal aborted, once
   * or not at all, and after any other error not at all. With idempotent, "once" becomes "at least once".
   * The client's later writes of name wait for it, so change must not await one.
   */
  async update(name: string, change: Change, options: UpdateOptions = {}): Promise<Receipt> {
    rejectPrecondition("update", options);
    const { key, idempotent = false } = options;
    const account = options.account === undefined ? undefined : this.#normalizeAccount(options.account);
    const address = this.#normalizeAddress(`${account ?? key?.owner ?? this.owner}/${name}`);
    const [expiry, deadline] = [encodeExpiry(options), new Deadline(options)];
    const read = async () => {
      const current = extractValue((await this.#lookUp([address], deadline))[0]);
      return current?.kind === "blob" ? null : current;
    };
    const write = (value: Buffer, precondition: Precondition) =>
      this.#writer.saveNamed(
        { kind: "value", name, value, key, account, expiry, headers: encodePrecondition(precondition) },
        deadline,
      );
    return this.#writeQueue.enqueue(address, deadline, { send: () => runUpdate({ read, change, write }, idempotent, deadline) });
  }

  /** Saves a tombstone under name, like put. */
  async delete(name: string, options: DeleteOptions = {}): Promise<Receipt> {
    return this.#enqueueWrite({ kind: "tombstone", name, value: Buffer.alloc(0) }, options);
  }

  /** Deletes name permanently: every later write of it fails with the code "revoked", whoever holds the key. */
  async revoke(name: string, options: DeleteOptions = {}): Promise<Receipt> {
    return this.#enqueueWrite({ kind: "revocation", name, value: Buffer.alloc(0) }, options);
  }

  /** Saves an immutable value and returns its address for getBlob. */
  async putBlob(value: Uint8Array | string, options: BlobOptions = {}): Promise<BlobAddress> {
    const body = copyValue(value);
    const deadline = new Deadline(options);
    const { save, ...address } = await this.#prepareBlobs(options, deadline);
    await save(body, deadline);
    return { ...address, valueHash: computeHash(body) };
  }

  /** Saves a record of any owner and kind that was signed elsewhere. */
  async publish(record: SignedRecord, options: RequestOptions & Precondition = {}): Promise<void> {
    if (record.kind === "blob") rejectPrecondition("a blob", options);
    const copy = decodeRecord(structuredClone(encodeRecord(record)));
    await this.#writer.saveSigned(copy, { headers: encodePrecondition(options) }, new Deadline(options));
  }

  startPut(name: string, value: Uint8Array | string, options?: PutOptions): PendingWrite<Receipt> {
    return buildPendingWrite(this.put(name, value, options));
  }

  startDelete(name: string, options?: DeleteOptions): PendingWrite<Receipt> {
    return buildPendingWrite(this.delete(name, options));
  }

  startRevoke(name: string, options?: DeleteOptions): PendingWrite<Receipt> {
    return buildPendingWrite(this.revoke(name, options));
  }

  startPutBlob(value: Uint8Array | string, options?: BlobOptions): PendingWrite<BlobAddress> {
    return buildPendingWrite(this.putBlob(value, options));
  }

  startPublish(record: SignedRecord, options?: RequestOptions & Precondition): PendingWrite<void> {
    return buildPendingWrite(this.publish(record, options));
  }

  /** Returns the sequence number that put would choose, for a record to be signed elsewhere. Each call returns a higher one. */
  async getNextSequence(owner: string, name: string, options?: RequestOptions): Promise<bigint> {
    return BigInt((await this.#writer.getNextSequence(this.#normalizeOwner(owner), name, new Deadline(options))).sequence);
  }

  /** Returns the value of a blob, checked against valueHash, or null if there is none or it has expired. */
  async getBlob(owner: string, valueHash: string, options?: BlobReadOptions): Promise<Buffer | null> {
    return replaceErrorWithNull("expired", this.#readBlob(owner, valueHash, options));
  }

  /** Saves up to 1 MiB as blobs and returns the address for getLargeValue. Without timeoutMs, each blob has the default timeout. */
  async putLargeValue(value: Uint8Array | string, options: BlobOptions = {}): Promise<BlobAddress> {
    options = copyOptions(options);
    const getOptions = shareTimeout(options);
    const body = copyValue(value);
    const { save, ...address } = await this.#prepareBlobs(options, new Deadline(options));
    if (options.key) return { ...address, valueHash: await writeTree(body, (chunk) => save(chunk, new Deadline(getOptions()))) };
    // The peer uploads only the blobs that the members lack.
    const valueHash = await writeTree(body, async () => {});
    const query = { if_expired: options.lifetimeMs === undefined ? "succeed" : "fail", ...encodeExpiry(address) };
    const request: ApiRequest = { method: "POST", path: "/v1/large-values/self", query, body, isLong: true };
    const receipt = await this.#callAsOwner<{ value_hash: string }>(request, getOptions());
    if (receipt.value_hash !== valueHash) {
      throw new PollenError("invalid", `the peer has saved the root ${receipt.value_hash}, expected ${valueHash}`, {
        outcomeUnknown: true,
      });
    }
    return { ...address, valueHash };
  }

  /** Yields the verified chunks of a large value, in order. It fails with the code "not_found" or "expired" if there is none. */
  getLargeValue(owner: string, valueHash: string, options: BlobReadOptions = {}): AsyncGenerator<Buffer, void> {
    const getOptions = shareTimeout(copyOptions(options));
    return readTree(valueHash, (hash) => this.#readBlob(owner, hash, getOptions()));
  }

  /**
   * Yields the current state of each address, then its newer versions in order. When it can no longer vouch for a state, it
   * yields "unavailable" once, and later the current state again. It reconnects after a restart of the peer, and ends when
   * signal aborts or the caller leaves the loop. It fails with the code "version_lost" if the restarted peer no longer finds a
   * version that the watch has yielded, which is possible only if its write was not saved.
   */
  watch(addresses: string[], { signal }: Pick<RequestOptions, "signal"> = {}): AsyncGenerator<Result, void> {
    return this.#streamWatch([...addresses], signal);
  }

  async *#streamWatch(addresses: string[], signal?: AbortSignal): AsyncGenerator<Result, void> {
    if (addresses.length === 0) throw new PollenError("invalid", "addresses is empty, expected at least one");
    yield* this.createWatcher(addresses, { signal });
  }

  /** Returns a watch to which add and remove apply while it runs. It may start without addresses, and otherwise follows watch. */
  createWatcher(addresses: string[] = [], { signal }: Pick<RequestOptions, "signal"> = {}): Watcher {
    const context: WatchContext = {
      connection: this.#connection,
      normalizeAddress: (address) => this.#normalizeAddress(address),
      verifyResult: (json) => this.#verifyResult(json.address, json),
    };
    return new Watcher(context, addresses, signal);
  }

  /** Saves the inbox name of the peer's owner, to which anyone can append. An existing inbox keeps its entries and gets the limits. */
  async createInbox(name: string, options: InboxLimits & RequestOptions = {}): Promise<void> {
    const { strangerCapacity, ticketCapacity, workBits } = options;
    if (![strangerCapacity, ticketCapacity, workBits].every((limit) => limit === undefined || Number.isInteger(limit))) {
      throw new PollenError("invalid", `limits are ${[strangerCapacity, ticketCapacity, workBits]}, expected integers`);
    }
    const body = JSON.stringify({ stranger_capacity: strangerCapacity, ticket_capacity: ticketCapacity, work_bits: workBits });
    await this.#callAsOwner({ method: "PUT", path: `/v1/inboxes/${encodePath("self", name)}`, body, isLong: true }, options);
  }

  /** Returns the secret whose holders append to the inbox name without work, within a capacity of their own. Each label has one. */
  async issueTicket(name: string, label: string, options: RequestOptions = {}): Promise<string> {
    const request: ApiRequest = { method: "GET", path: `/v1/inbox-tickets/${encodePath("self", name)}`, query: { label } };
    return (await this.#callAsOwner<{ ticket: string }>(request, options)).ticket;
  }

  /** Saves value in the inbox at address, signed by the peer's owner, and returns the id of the entry. */
  async appendEntry(address: string, value: Uint8Array | string, options: AppendOptions = {}): Promise<string> {
    const query: ApiRequest["query"] = options.ticket === undefined ? {} : { ticket: options.ticket };
    const request: ApiRequest = {
      method: "POST",
      path: `/v1/inboxes/${this.#encodeAddress(address)}`,
      query,
      body: copyValue(value),
    };
    return (await this.#callAsOwner<{ id: string }>(request, options)).id;
  }

  /** Returns all saved entries that are not acknowledged. It fails with the code "not_found" if there is no such inbox. */
  async listEntries(address: string, options?: RequestOptions): Promise<Entry[]> {
    const request: ApiRequest = { method: "GET", path: `/v1/inboxes/${this.#encodeAddress(address)}` };
    return this.#list(request, "entries", decodeEntries, options);
  }

  /**
   * Passes each entry of the inbox name to handle, and acknowledges those for which it does not throw. The others stay for the
   * next call, which then fails with the first error. The entries of an incomplete listing are handled too. It acknowledges as
   * it goes, and stops at the timeout, so repeated calls drain any backlog. If the acknowledgement of an entry fails, the next
   * call of this client repeats only that.
   */
  async receiveEntries(name: string, handle: (entry: Entry) => unknown, options: RequestOptions = {}): Promise<void> {
    rejectKey(options);
    const steps: ReceiveSteps = {
      list: (options) => this.listEntries(`self/${name}`, options),
      handle,
      acknowledge: (ids, options) => this.acknowledgeEntries(name, ids, options),
    };
    const unacknowledged = this.#unacknowledged.get(name) ?? new Set<string>();
    try {
      await runReceive(steps, new Deadline(options), unacknowledged);
    } finally {
      if (unacknowledged.size > 0) this.#unacknowledged.set(name, unacknowledged);
      else this.#unacknowledged.delete(name);
    }
  }

  /** Removes, unread, entries of the senders whose flood makes the listings of the inbox name incomplete. */
  async discardOverflow(name: string, options: RequestOptions = {}): Promise<void> {
    await this.#callAsOwner({ method: "DELETE", path: `/v1/inbox-overflow/${encodePath("self", name)}`, isLong: true }, options);
  }

  /** Removes entries from the inbox name of the peer's owner. It is safe to repeat. */
  async acknowledgeEntries(name: string, ids: string[], options: RequestOptions = {}): Promise<void> {
    const [waitingIds, getOptions] = [[...ids], shareTimeout(copyOptions(options))];
    while (waitingIds.length > 0) {
      const query = { entry: waitingIds.splice(0, MAX_ACKNOWLEDGED_COUNT) };
      await this.#callAsOwner(
        { method: "DELETE", path: `/v1/inboxes/${encodePath("self", name)}`, query, isLong: true },
        getOptions(),
      );
    }
  }

  /** Yields the entries of the inbox at address, and all of them again whenever they change. It otherwise follows watch. */
  watchInbox(address: string, { signal }: Pick<RequestOptions, "signal"> = {}): AsyncGenerator<InboxResult, void> {
    return streamInbox(this.#connection, `/v1/inbox-events/${this.#encodeAddress(address)}`, signal);
  }

  /** Saves the account whose root key is the peer's. An existing one gains devices. */
  async createAccount(devices: string[] = [], options: RequestOptions = {}): Promise<Account> {
    return this.#callAsOwner({ method: "PUT", path: "/v1/accounts/self", body: JSON.stringify({ devices }) }, options);
  }

  /** Lets the key of device write with the option account. It is safe to repeat. */
  async addDevice(device: string, options: RequestOptions = {}): Promise<Account> {
    return this.#callAsOwner({ method: "PUT", path: `/v1/accounts/self/devices/${encodeURIComponent(device)}` }, options);
  }

  /** Revokes device. The names that it has written last are "signer_revoked" until another device writes them. */
  async revokeDevice(device: string, options: RequestOptions = {}): Promise<Account> {
    return this.#callAsOwner({ method: "DELETE", path: `/v1/accounts/self/devices/${encodeURIComponent(device)}` }, options);
  }

  /** Deletes the account whose root key is the peer's, and all its names, permanently. */
  async deleteAccount(options: RequestOptions = {}): Promise<void> {
    await this.#callAsOwner({ method: "DELETE", path: "/v1/accounts/self" }, options);
  }

  async getAccount(account: string, options?: RequestOptions): Promise<Account> {
    return this.#connection.callJson(
      { method: "GET", path: `/v1/accounts/${this.#normalizeAccount(account)}` },
      new Deadline(options),
    );
  }

  /** Returns one result for each name of account that is not deleted or expired. */
  async listRecords(account: string, options?: RequestOptions): Promise<Result[]> {
    const request: ApiRequest = { method: "GET", path: `/v1/accounts/${this.#normalizeAccount(account)}/records` };
    const verifyResults = (results: ResultJson[]) => results.map((json) => this.#verifyResult(json.address, json));
    return this.#list(request, "results", verifyResults, options);
  }

  /** Returns the decoded field of the response. The error of an incomplete listing gets that field too. */
  async #list<Json, Item>(
    request: ApiRequest,
    field: "entries" | "results",
    decode: (items: Json[]) => Item[],
    options?: RequestOptions,
  ): Promise<Item[]> {
    type Body = Record<typeof field, Json[]>;
    try {
      return decode((await this.#connection.callJson<Body>({ ...request, isLong: true }, new Deadline(options)))[field]);
    } catch (error) {
      const items = error instanceof PollenError && (error.cause as Body | undefined)?.[field];
      throw items ? Object.assign(error, { [field]: decode(items) }) : error;
    }
  }

  /** Makes a request that only the peer's key can sign. */
  async #callAsOwner<Body>(request: ApiRequest, options: SignOptions): Promise<Body> {
    rejectKey(options);
    return this.#connection.callJson({ ...request, owner: this.owner, isWrite: request.method !== "GET" }, new Deadline(options));
  }

  #encodeAddress(address: string): string {
    const [owner, ...segments] = this.#normalizeAddress(address).split("/");
    return encodePath(owner, segments.join("/"));
  }

  async #readBlob(owner: string, valueHash: string, options?: BlobReadOptions): Promise<Buffer | null> {
    const path = encodeBlobPath(this.#normalizeOwner(owner), valueHash, encodeTime(options?.expiresAt));
    const request: ApiRequest = { method: "GET", path };
    const response = await replaceErrorWithNull("not_found", this.#connection.call(request, new Deadline(options)));
    if (response && computeHash(response.body) !== valueHash.toLowerCase()) {
      throw new PollenError("invalid", `the blob does not match the hash ${valueHash}`);
    }
    return response && response.body;
  }

  /** Returns the fields that the addresses of blobs with these options share, and the function that saves one. */
  async #prepareBlobs(options: BlobOptions, deadline: Deadline) {
    rejectPrecondition("a blob", options);
    const { key, lifetimeMs } = options;
    const expiresAt = await this.#writer.resolveExpiry(options, deadline);
    const save = async (value: Buffer, deadline: Deadline) =>
      this.#writer.saveBlob(key, value, expiresAt, lifetimeMs !== undefined, deadline);
    return { save, owner: key?.owner ?? this.owner, ...(expiresAt && { expiresAt }) };
  }

  #enqueueWrite(draft: Write, options: DeleteOptions): Promise<Receipt> {
    const { key } = options;
    const account = options.account === undefined ? undefined : this.#normalizeAccount(options.account);
    const write = { ...draft, key, account, headers: encodePrecondition(options) };
    const signer = account ? { owner: account, certificate: { device: this.owner } } : { owner: key?.owner ?? this.owner };
    const header = { ...draft, ...signer, expiresAt: Number(draft.expiry?.expires_at ?? 0) };
    // The peer never sees a write that a later one replaces, and so cannot refuse it.
    validateFields({ ...header, kind: "value", sequence: 1n, valueHash: computeHash(draft.value) });
    const isReplaceable = !write.headers && draft.kind !== "revocation";
    const deadline = new Deadline(options);
    return this.#writeQueue.enqueue(`${header.owner}/${draft.name}`, deadline, {
      send: (replacesWrites) => this.#writer.saveNamed({ ...write, replacesWrites }, deadline),
      deriveReceipt: isReplaceable ? (sequence) => buildReceipt({ ...header, sequence }) : undefined,
    });
  }

  /** Makes one request at a time, which leaves the peer capacity for other calls. They share the time equally with spareCount more. */
  async #lookUpInParts(addresses: string[], deadline: Deadline, spareCount: number): Promise<Result[]> {
    const results: Result[] = [];
    for (let start = 0; start < addresses.length; start += MAX_BATCH_SIZE) {
      const shareCount = Math.ceil((addresses.length - start) / MAX_BATCH_SIZE) + spareCount;
      const share = new Deadline({ signal: deadline.signal, timeoutMs: deadline.getRemainingMs() / shareCount });
      results.push(...(await this.#lookUp(addresses.slice(start, start + MAX_BATCH_SIZE), share)));
    }
    return results;
  }

  /** Makes one request. If the peer has no time left for it, each of its addresses is unavailable. */
  async #lookUp(addresses: string[], deadline: Deadline): Promise<Result[]> {
    const body = JSON.stringify({ addresses });
    const request: ApiRequest = { method: "POST", path: "/v1/lookup", body, isLong: addresses.length > 1 };
    try {
      const { results } = await this.#connection.callJson<{ results: ResultJson[] }>(request, deadline);
      return addresses.map((address, index) => this.#verifyResult(address, results[index]));
    } catch (error) {
      if (!hasCode(error, "unavailable")) throw error;
      return addresses.map((address) => ({ address, outcome: "unavailable", detail: (error as Error).message }));
    }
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

  /** Resolves "self" here, because the peer may have restarted with another key. */
  #normalizeAccount(account: string): string {
    return account.toLowerCase() === "self" ? deriveAccount(this.owner) : encodeOwner(decodeOwner(account));
  }

  /** Returns json, or the outcome "invalid" if its record is not an authentic one of address. */
  #verifyResult(address: string, json: ResultJson): Result {
    if (!json.record) return json as Result;
    try {
      const record = decodeRecord(json.record);
      verifyRecord(this.networkId, record);
      const isBlob = record.kind === "blob";
      const isIntact =
        json.outcome !== "ok" || ((record.kind === "value" || isBlob) && computeHash(record.value) === record.valueHash);
      const name = isBlob ? `${record.valueHash}${record.expiresAt ? `@${record.expiresAt}` : ""}` : record.name;
      if (`${record.owner}/${name}` === (isBlob ? address.toLowerCase() : address) && isIntact)
        return { ...json, record: { ...record, hash: hashRecord(record) } } as Result;
      return { address, outcome: "invalid", detail: `the peer returned another record for ${address}` };
    } catch (error) {
      return { address, outcome: "invalid", detail: `the peer returned an invalid record for ${address}: ${error}` };
    }
  }
}

function rejectKey(options: SignOptions): void {
  if (options.key) throw new PollenError("invalid", "this call has no option key: start the peer with that key instead");
}

/** Returns options for a call that reads them after its first step, when the caller may have changed its own. */
function copyOptions<Options extends RequestOptions & Expiry>(options: Options): Options {
  return { ...options, ...(options.expiresAt && { expiresAt: new Date(options.expiresAt) }) };
}

/** Returns a function that gives each step of a call the time that is left of options.timeoutMs, if that is set. */
function shareTimeout<Options extends RequestOptions>(options: Options): () => Options {
  const deadline = new Deadline(options);
  return () => ({ ...options, ...deadline.getOptions() });
}

/** Returns the record of result if that has a value, and throws if the read has failed. */
function extractValue(result: Result): VerifiedRecord | null {
  if (result.outcome === "ok") return result.record;
  if (result.record || ["not_found", "revoked", "expired"].includes(result.outcome)) return null;
  throw new PollenError(result.outcome, result.detail);
}

function buildPendingWrite<Value>(saved: Promise<Value>): PendingWrite<Value> {
  saved.catch(() => {}); // The caller may await it only later.
  return { stored: saved, saved };
}

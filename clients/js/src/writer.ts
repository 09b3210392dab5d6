import { setTimeout as sleep } from "node:timers/promises";

import type { ApiRequest, Connection } from "./connection.js";
import type { Deadline } from "./deadline.js";
import { PollenError, hasCode, hasNoEffect } from "./error.js";
import type { OwnerKey } from "./key.js";
import { encodeBlobPath, encodePath, encodeTime } from "./path.js";
import { alignSequence } from "./queue.js";
import { type ExpectedRecord, type Receipt, verifyReceipt } from "./receipt.js";
import { REVOCATION_SEQUENCE, type SignedRecord, encodeRecord } from "./record.js";

export interface Expiry {
  /** The time until the value expires, rounded up to seconds. It needs no correct local clock. */
  lifetimeMs?: number;
  /** The network's time at which the value expires. */
  expiresAt?: Date;
}

/** A record without its sequence, and the way to write it. */
export interface Write extends Pick<SignedRecord, "kind" | "name" | "value"> {
  /** Without it, the peer signs. */
  key?: OwnerKey;
  /** The account of which the peer's key is a device. */
  account?: string;
  /** The result of encodeExpiry. */
  expiry?: ApiRequest["query"];
  /** The result of encodePrecondition. */
  headers?: ApiRequest["headers"];
  /** Says that the sequences below that of this write become the receipts of unsent ones. */
  replacesWrites?: boolean;
}

/** Signs records, or has the peer sign them, and verifies the receipts. It does not order its calls. */
export class Writer {
  readonly #connection: Connection;
  readonly #networkId: string;
  readonly #peerOwner: string;

  constructor(connection: Connection, networkId: string, peerOwner: string) {
    this.#connection = connection;
    this.#networkId = networkId;
    this.#peerOwner = peerOwner;
  }

  /** Saves a value, a tombstone or a revocation. */
  async saveNamed({ key, account, expiry, headers, replacesWrites, ...draft }: Write, deadline: Deadline): Promise<Receipt> {
    if (account !== undefined && (key || draft.kind === "revocation")) {
      throw new PollenError("invalid", "with the option account, the peer's key signs, and only values and tombstones");
    }
    const path = encodePath("self", draft.name);
    if (draft.kind === "revocation") {
      const revocation = { ...draft, sequence: REVOCATION_SEQUENCE, expiresAt: 0 };
      if (key) return this.saveSigned(key.sign(this.#networkId, revocation), { headers }, deadline);
      return this.#saveOwn({ method: "PUT", path: `/v1/revocations/${path}`, headers }, revocation, deadline);
    }
    const lifetime = expiry?.expires_in ? expiry : undefined;
    const expiresAt = lifetime ? undefined : Number(expiry?.expires_at ?? 0);
    if (!key) {
      const method = draft.kind === "tombstone" ? "DELETE" : "PUT";
      if (account !== undefined) {
        const [device, path] = [
          this.#peerOwner,
          `/v1/accounts/${encodeURIComponent(account)}/records/${encodeURIComponent(draft.name)}`,
        ];
        const request = { method, path, query: expiry, headers, body: draft.value, owner: device } as const;
        return this.#save(request, { ...draft, expiresAt, owner: account, certificate: { device } }, deadline);
      }
      return this.#saveOwn({ method, path: `/v1/records/${path}`, query: expiry, headers }, { ...draft, expiresAt }, deadline);
    }
    const query = { if_newer: "succeed", if_expired: lifetime ? "fail" : "succeed" };
    for (;;) {
      const startMs = performance.now();
      const next = await this.getNextSequence(key.owner, draft.name, deadline, lifetime);
      const sequence = replacesWrites ? alignSequence(BigInt(next.sequence)) : BigInt(next.sequence);
      const chosen = { sequence, expiresAt: expiresAt ?? Number(next.expires_at) };
      try {
        return await this.saveSigned(key.sign(this.#networkId, { ...draft, ...chosen }), { query, headers }, deadline);
      } catch (error) {
        // Another device has begun a write with a higher sequence, and the peer has not sent this record.
        if (!hasCode(error, "superseded") || !hasNoEffect(error)) throw error;
      }
      await deadline.waitFor(sleep((performance.now() - startMs) * Math.random()), "another device that writes the same name");
    }
  }

  /** Saves a blob. If expiresAt is the end of a lifetime, the peer does not send it after that. */
  saveBlob(key: OwnerKey | undefined, value: Buffer, expiresAt: Date | undefined, isLifetime: boolean, deadline: Deadline) {
    const draft = { kind: "blob", name: "", value, sequence: 1n, expiresAt: encodeTime(expiresAt) } as const;
    const query = { if_expired: isLifetime ? "fail" : "succeed" };
    if (key) return this.saveSigned(key.sign(this.#networkId, draft), { query }, deadline);
    const request = { method: "POST", path: "/v1/blobs/self", query: { ...query, ...encodeExpiry({ expiresAt }) } } as const;
    return this.#saveOwn(request, draft, deadline);
  }

  saveSigned(record: SignedRecord, options: Pick<ApiRequest, "query" | "headers">, deadline: Deadline): Promise<Receipt> {
    const path =
      record.kind === "blob"
        ? encodeBlobPath(record.owner, record.valueHash, record.expiresAt)
        : `/v1/records/${encodePath(record.owner, record.name)}`;
    return this.#save({ method: "PUT", path, body: JSON.stringify(encodeRecord(record)), ...options }, record, deadline);
  }

  getNextSequence(owner: string, name: string, deadline: Deadline, query?: ApiRequest["query"]) {
    const path = `/v1/next-sequence/${encodePath(owner, name)}`;
    return this.#connection.callJson<{ sequence: string; expires_at?: string }>({ method: "GET", path, query }, deadline);
  }

  /** Returns the expiry of a blob's address, which is a whole second of the network's time, or undefined for never. */
  async resolveExpiry(expiry: Expiry, deadline: Deadline): Promise<Date | undefined> {
    const query = encodeExpiry(expiry);
    const resolved = query?.expires_in
      ? await this.#connection.callJson<{ expires_at: string }>({ method: "GET", path: "/v1/expiry", query }, deadline)
      : query;
    return resolved && new Date(Number(resolved.expires_at) * 1000);
  }

  /** Sends a request that makes the peer sign draft. */
  #saveOwn(request: ApiRequest, draft: Omit<ExpectedRecord, "owner">, deadline: Deadline): Promise<Receipt> {
    const owner = this.#peerOwner;
    return this.#save({ ...request, body: draft.value, owner }, { ...draft, owner }, deadline);
  }

  async #save(request: ApiRequest, expected: ExpectedRecord, deadline: Deadline): Promise<Receipt> {
    return verifyReceipt(await this.#connection.call({ ...request, isWrite: true }, deadline), expected);
  }
}

/** Returns the query parameter that stands for an expiry, or undefined for never. */
export function encodeExpiry({ lifetimeMs, expiresAt }: Expiry): ApiRequest["query"] {
  if (lifetimeMs === undefined) return expiresAt && { expires_at: String(encodeTime(expiresAt)) };
  if (expiresAt) throw new PollenError("invalid", "lifetimeMs and expiresAt are both set, expected at most one");
  if (!(lifetimeMs >= 1000)) throw new PollenError("invalid", `lifetimeMs is ${lifetimeMs}, minimum is 1000`);
  return { expires_in: String(Math.ceil(lifetimeMs / 1000)) };
}

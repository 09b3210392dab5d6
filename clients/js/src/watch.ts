import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { type ApiRequest, type Connection, RECONNECT_DELAY_MS, SilenceError } from "./connection.js";
import { Deadline } from "./deadline.js";
import { PollenError, hasCode } from "./error.js";
import type { Result, ResultJson } from "./result.js";

/** The time without a connection after which all addresses are unavailable. A restart of the peer takes less. */
const MAX_DISCONNECTION_MS = 5000;

/** Yields the events of one request. */
export function openEventStream<Event>(connection: Connection, request: ApiRequest, signal?: AbortSignal): AsyncGenerator<Event> {
  return connection.streamEvents<Event>({ ...request, query: { ...request.query, partial: "true" } }, signal);
}

/** Yields the events of openStream across reconnections, so they can repeat. describeOutage supplies those of a long disconnection. */
export async function* streamResults<Event>(
  openStream: () => AsyncIterable<Event>,
  describeOutage: (detail: string) => Event[],
  signal?: AbortSignal,
): AsyncGenerator<Event> {
  let disconnectedAtMs: number | undefined;
  while (!signal?.aborted) {
    try {
      for await (const json of openStream()) {
        disconnectedAtMs = undefined;
        yield json;
      }
      throw new PollenError("connection", "the peer has ended the watch");
    } catch (error) {
      if (signal?.aborted) return;
      if (!hasCode(error, "connection") && !hasCode(error, "unavailable")) throw error;
      disconnectedAtMs ??= performance.now();
      const isSilent = (error as Error).cause instanceof SilenceError;
      if (isSilent || performance.now() - disconnectedAtMs >= MAX_DISCONNECTION_MS) yield* describeOutage(String(error));
    }
    await sleep(RECONNECT_DELAY_MS, undefined, { signal }).catch(() => {}); // The loop condition handles an abort.
  }
}

/** The steps of a watch that need the identity of its client. */
export interface WatchContext {
  connection: Connection;
  normalizeAddress(address: string): string;
  verifyResult(json: ResultJson): Result;
}

/** A watch whose addresses can change while it runs. It starts with the iteration, and can be iterated once. */
export class Watcher implements AsyncIterable<Result> {
  readonly #context: WatchContext;
  readonly #addresses: Set<string>;
  readonly #filter = new ChangeFilter();
  readonly #results: AsyncGenerator<Result, void>;
  /** The latest request for events. Its changes form a chain, so that the peer applies them in order. */
  #stream?: { id: string; controller: AbortController; changes: Promise<unknown> };

  constructor(context: WatchContext, addresses: string[], signal?: AbortSignal) {
    this.#context = context;
    this.#addresses = new Set(addresses.map(context.normalizeAddress));
    this.#results = this.#streamChanges(signal);
  }

  /** Adds the addresses that are not watched yet. It throws for an invalid one, and then adds none. */
  add(addresses: string[]): void {
    const added = new Set(addresses.map(this.#context.normalizeAddress).filter((address) => !this.#addresses.has(address)));
    for (const address of added) this.#addresses.add(address);
    if (added.size > 0) this.#sendChange({ add: [...added] });
  }

  /** After this call, the watcher yields nothing for addresses. */
  remove(addresses: string[]): void {
    const removed = addresses.map(this.#context.normalizeAddress).filter((address) => this.#addresses.delete(address));
    for (const address of removed) this.#filter.forgetAddress(address);
    if (removed.length > 0) this.#sendChange({ remove: removed });
  }

  [Symbol.asyncIterator](): AsyncGenerator<Result, void> {
    return this.#results;
  }

  /** After a failure, a new request for events carries all addresses. */
  #sendChange(change: { add: string[] } | { remove: string[] }): void {
    const stream = this.#stream;
    if (!stream) return;
    const request: ApiRequest = { method: "POST", path: `/v1/watch/${stream.id}`, body: JSON.stringify(change) };
    stream.changes = stream.changes
      .then(() => this.#context.connection.call(request, new Deadline({ signal: stream.controller.signal })))
      .catch((error) => stream.controller.abort(new PollenError("connection", `the watch has missed a change: ${error}`)));
  }

  async *#openStream(signal?: AbortSignal): AsyncGenerator<ResultJson> {
    const [id, controller] = [randomUUID(), new AbortController()];
    const body = JSON.stringify({ addresses: [...this.#addresses] });
    const request: ApiRequest = { method: "POST", path: "/v1/watch", query: { id }, body };
    const abortStream = () => controller.abort(signal?.reason);
    this.#stream = { id, controller, changes: Promise.resolve() };
    signal?.addEventListener("abort", abortStream);
    try {
      yield* openEventStream<ResultJson>(this.#context.connection, request, controller.signal);
    } finally {
      signal?.removeEventListener("abort", abortStream);
      this.#stream = undefined;
    }
  }

  async *#streamChanges(signal?: AbortSignal): AsyncGenerator<Result, void> {
    const describeOutage = (detail: string) =>
      [...this.#addresses].map((address) => ({ address, outcome: "unavailable", detail }) as ResultJson);
    for await (const json of streamResults(() => this.#openStream(signal), describeOutage, signal)) {
      if (!this.#addresses.has(json.address)) continue;
      const result = this.#context.verifyResult(json);
      if (this.#filter.admitResult(result)) yield result;
    }
  }
}

/** Passes a result only if it is newer than the earlier ones of its address, or begins or ends an error. */
class ChangeFilter {
  /** state is the latest result that is no error, and outcome that of the latest result. */
  readonly #delivered = new Map<string, { state?: Result; outcome: Result["outcome"] }>();

  /** Lets the next result of address pass, as its first. */
  forgetAddress(address: string): void {
    this.#delivered.delete(address);
  }

  /** Throws "version_lost" for an older version: one peer process never goes back, so a new one has not found the newer. */
  admitResult(result: Result): boolean {
    const previous = this.#delivered.get(result.address);
    const isError = !result.record && result.outcome !== "not_found";
    const [rank, previousRank] = [rankVersion(result), rankVersion(previous?.state)];
    if (!isError && rank < previousRank) {
      const found = result.record ? `sequence ${result.record.sequence}` : "no version";
      const message = `the watch has delivered sequence ${previous?.state?.record?.sequence} of ${result.address}, which was never saved and is lost: the network has ${found}; start a new watch`;
      throw new PollenError("version_lost", message);
    }
    const isNewer = !isError && rank > previousRank;
    const revivesExpired = result.outcome === "ok" && previous?.state?.outcome === "expired";
    if (!isNewer && (revivesExpired || result.outcome === previous?.outcome)) return false;
    this.#delivered.set(result.address, { state: isError ? previous?.state : result, outcome: result.outcome });
    return true;
  }
}

/** Returns a string that sorts the versions of one address by sequence and record hash. */
function rankVersion(result?: Result): string {
  return result?.record ? result.record.sequence.toString(16).padStart(16, "0") + result.record.hash : "";
}

import { setTimeout as sleep } from "node:timers/promises";

import { Deadline, type RequestOptions } from "./deadline.js";
import { PollenError } from "./error.js";

/** The peer rounds an expiry to the nearest second. */
const EXPIRY_ROUNDING_MS = 500;

/** A write in progress. A failure rejects both promises, so awaiting one of them is enough. */
export interface PendingWrite<Value> {
  /** Resolves once a quorum has the write on disk. It then becomes saved even if this process and the peer exit. */
  stored: Promise<Value>;
  /** Resolves once every read finds the write or a newer version. */
  saved: Promise<Value>;
}

export interface StoredWrite<Value> {
  value: Value;
  savedInMs: number;
  /** In Unix seconds. */
  expiresAt: number;
  /** Set if the value has a lifetime. Resolves to false unless that is known not to have ended. */
  checkLive?: () => Promise<boolean>;
}

/** Runs store, and then the rest of the commit wait, within one deadline. */
export function startWrite<Value>(
  options: RequestOptions | undefined,
  store: (deadline: Deadline) => Promise<StoredWrite<Value>>,
): PendingWrite<Value> {
  const storing = (async () => {
    const deadline = new Deadline(options);
    return { deadline, ...(await store(deadline)) };
  })();
  const stored = storing.then(({ value }) => value);
  const saved = storing.then(async ({ deadline, value, savedInMs, checkLive }) => {
    if (savedInMs === 0) return value;
    await deadline.waitFor(sleepAtLeast(savedInMs), "the commit wait of a stored write", true);
    if (checkLive && !(await checkLive())) {
      const message = `the write is stored, but its lifetime may have ended during the commit wait of ${savedInMs} ms; give a longer lifetime, or wait only until it is stored`;
      throw new PollenError("unavailable", message, { outcomeUnknown: true });
    }
    return value;
  });
  void Promise.allSettled([stored, saved]); // The promise that the caller ignores is no unhandled rejection.
  return { stored, saved };
}

/** Returns the performance.now() before which a lifetime that starts now or later cannot end. expiresIn is in seconds. */
export function computeLiveUntil(expiresIn?: string): number | undefined {
  return expiresIn === undefined ? undefined : performance.now() + Number(expiresIn) * 1000 - EXPIRY_ROUNDING_MS;
}

/** A timer can fire early, because it counts from the start of the event loop's iteration. */
async function sleepAtLeast(durationMs: number): Promise<void> {
  const endMs = performance.now() + durationMs;
  while (performance.now() < endMs) await sleep(Math.max(endMs - performance.now(), 1));
}

/** Runs the writes of each address in the order of their calls. Concurrent HTTP requests have no order. */
export class WriteQueue {
  readonly #tails = new Map<string, Promise<unknown>>();

  enqueue<Value>(address: string, deadline: Deadline, write: () => Promise<Value>): Promise<Value> {
    const previous = this.#tails.get(address);
    const result = previous ? deadline.waitFor(previous, `an earlier write of ${address}`).then(write) : write();
    const tail: Promise<void> = Promise.allSettled([previous, result]).then(() => {
      if (this.#tails.get(address) === tail) this.#tails.delete(address);
    });
    this.#tails.set(address, tail);
    return result;
  }
}

import { setTimeout as sleep } from "node:timers/promises";

import { PollenError } from "./error.js";

export interface RequestOptions {
  /** Cancels the operation, which then rejects with the signal's reason. A write may still take effect. */
  signal?: AbortSignal;
  /** The time after which the whole operation is unavailable. The default is 10,000. */
  timeoutMs?: number;
}

const DEFAULT_TIMEOUT_MS = 10_000;
/** The limit of the HTTP API. */
const MAX_TIMEOUT_MS = 600_000;

/** The timeout and the signal that all steps of one call share. */
export class Deadline {
  readonly signal?: AbortSignal;
  readonly #endMs: number;

  constructor({ signal, timeoutMs = DEFAULT_TIMEOUT_MS }: RequestOptions = {}) {
    if (!(timeoutMs > 0 && timeoutMs <= MAX_TIMEOUT_MS)) {
      throw new PollenError("invalid", `timeoutMs is ${timeoutMs}, expected a positive number up to ${MAX_TIMEOUT_MS}`);
    }
    this.signal = signal;
    this.#endMs = performance.now() + timeoutMs;
  }

  getRemainingMs(): number {
    return Math.max(Math.floor(this.#endMs - performance.now()), 1);
  }

  /** Waits for step, unless the deadline passes or the signal aborts first. */
  async waitFor<Value>(step: Promise<Value>, description: string, outcomeUnknown = false): Promise<Value> {
    const finished = new AbortController();
    const abort = () => finished.abort();
    this.signal?.addEventListener("abort", abort);
    if (this.signal?.aborted) abort();
    const timer = sleep(this.getRemainingMs(), false, { signal: finished.signal }).catch(() => false);
    const isInTime = await Promise.race([step.then(() => true), timer]).finally(() => {
      abort();
      this.signal?.removeEventListener("abort", abort);
    });
    this.signal?.throwIfAborted();
    if (!isInTime) throw new PollenError("unavailable", `timeout while waiting for ${description}`, { outcomeUnknown });
    return step;
  }
}

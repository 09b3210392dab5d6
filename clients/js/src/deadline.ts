import { setMaxListeners } from "node:events";

import { PollenError } from "./error.js";

export interface RequestOptions {
  /** Cancels the operation, which then rejects with the signal's reason. A write may still take effect. */
  signal?: AbortSignal;
  /** The time after which the whole operation is unavailable. The default is 10,000 from the latest progress. */
  timeoutMs?: number;
}

const DEFAULT_TIMEOUT_MS = 10_000;
/** The limit of the HTTP API. */
export const MAX_TIMEOUT_MS = 600_000;

/** The timeout and the signal that all steps of one call share. */
export class Deadline {
  readonly signal?: AbortSignal;
  readonly isDefault: boolean;
  readonly #endMs: number;

  constructor(options: RequestOptions = {}) {
    const { signal, timeoutMs = DEFAULT_TIMEOUT_MS } = options;
    this.isDefault = options.timeoutMs === undefined;
    if (!(timeoutMs > 0 && timeoutMs <= MAX_TIMEOUT_MS)) {
      throw new PollenError("invalid", `timeoutMs is ${timeoutMs}, expected a positive number up to ${MAX_TIMEOUT_MS}`);
    }
    // Each request of a call, and each call that shares the signal, listens to it. Node.js warns from 11 listeners on.
    if (signal) setMaxListeners(0, signal);
    this.signal = signal;
    this.#endMs = performance.now() + timeoutMs;
  }

  getRemainingMs(): number {
    return Math.max(Math.floor(this.#endMs - performance.now()), 1);
  }

  /** Returns the options of a step: the remaining time, or a default timeout of its own. */
  getOptions(): RequestOptions {
    return { signal: this.signal, timeoutMs: this.isDefault ? undefined : this.getRemainingMs() };
  }

  /** Throws if the deadline has passed or the signal has aborted. description names what the caller waits for. */
  throwIfEnded(description: string): void {
    if (this.signal?.aborted || performance.now() >= this.#endMs) throw this.#buildError(description);
  }

  /** Calls reject when the deadline passes or the signal aborts, unless the returned function has run. */
  onEnd(description: string, reject: (error: unknown) => void): () => void {
    const stop = () => {
      clearTimeout(timer);
      this.signal?.removeEventListener("abort", end);
    };
    const end = () => {
      stop();
      reject(this.#buildError(description));
    };
    const timer = setTimeout(end, this.getRemainingMs());
    this.signal?.addEventListener("abort", end);
    if (this.signal?.aborted) end();
    return stop;
  }

  /** Waits for step, unless the deadline passes or the signal aborts first. */
  waitFor<Value>(step: Promise<Value>, description: string): Promise<Value> {
    return new Promise((resolve, reject) => void step.then(resolve, reject).finally(this.onEnd(description, reject)));
  }

  #buildError(description: string): unknown {
    return this.signal?.aborted ? this.signal.reason : new PollenError("unavailable", `timeout while waiting for ${description}`);
  }
}

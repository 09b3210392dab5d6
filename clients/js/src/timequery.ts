import { setTimeout as sleep } from "node:timers/promises";

import { Deadline } from "./deadline.js";

/** The delays after which a query asks one more range for the network time, while none has answered. */
const TIME_QUERY_DELAYS_MS = [0, 1500, 4500];

interface SharedQuery<Value> {
  result: Promise<Value>;
  /** The deadlines of the callers that are waiting. */
  deadlines: Set<Deadline>;
  finished: AbortController;
}

/** Lets the calls of one tick share a query for each lifetime. Each attempt costs the peer three requests to a whole group. */
export class TimeQueryPool<Value> {
  readonly #unsent = new Map<string, SharedQuery<Value>>();

  /** Returns the first result of attempts that begin after the call. */
  async awaitResult(lifetime: string, deadline: Deadline, attempt: (deadline: Deadline) => Promise<Value>): Promise<Value> {
    const { result, deadlines, finished } = this.#unsent.get(lifetime) ?? this.#startQuery(lifetime, attempt);
    deadlines.add(deadline);
    try {
      return await deadline.waitFor(result, "the network time");
    } finally {
      deadlines.delete(deadline);
      if (deadlines.size === 0) finished.abort();
    }
  }

  #startQuery(lifetime: string, attempt: (deadline: Deadline) => Promise<Value>): SharedQuery<Value> {
    const [deadlines, finished] = [new Set<Deadline>(), new AbortController()];
    const close = () => this.#unsent.get(lifetime)?.finished === finished && this.#unsent.delete(lifetime);
    finished.signal.addEventListener("abort", close);
    const attempts = TIME_QUERY_DELAYS_MS.map(async (delayMs) => {
      await sleep(delayMs, undefined, { signal: finished.signal });
      close();
      const timeoutMs = [...deadlines].reduce((longestMs, deadline) => Math.max(longestMs, deadline.getRemainingMs()), 1);
      return attempt(new Deadline({ signal: finished.signal, timeoutMs }));
    });
    const query = { result: Promise.race(attempts), deadlines, finished };
    this.#unsent.set(lifetime, query);
    return query;
  }
}

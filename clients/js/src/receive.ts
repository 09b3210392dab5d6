// This follows ReceiveEntries of the Go client.
import { setImmediate } from "node:timers/promises";

import type { Deadline, RequestOptions } from "./deadline.js";
import { type PollenError, hasCode } from "./error.js";
import type { Entry } from "./inbox.js";

/** The time between two acknowledgements, each of which lists the inbox. */
const ACKNOWLEDGEMENT_INTERVAL_MS = 1000;
/** Lets one acknowledgement proceed while another waits for a rotation. */
const MAX_RUNNING_ACKNOWLEDGEMENTS = 2;

export interface ReceiveSteps {
  list: (options: RequestOptions) => Promise<Entry[]>;
  handle: (entry: Entry) => unknown;
  acknowledge: (ids: string[], options: RequestOptions) => Promise<void>;
}

/** Handles the listed entries until the deadline, acknowledges them as it goes, and throws the first error at the end. */
export async function runReceive({ list, handle, acknowledge }: ReceiveSteps, deadline: Deadline): Promise<void> {
  const errors: unknown[] = [];
  const entries = await listInHalfOfTheTime(list, deadline).catch((error) => {
    errors.push(error);
    return (error as PollenError)?.entries ?? [];
  });
  const [handled, running] = [[] as string[], new Set<Promise<unknown>>()];
  const intervalMs = Math.min(ACKNOWLEDGEMENT_INTERVAL_MS, deadline.isDefault ? Infinity : deadline.getRemainingMs() / 4);
  let dueAtMs = performance.now() + intervalMs;
  let handlerPause: Promise<void> | undefined;
  const startAcknowledgement = () => {
    if (handled.length === 0 || running.size >= MAX_RUNNING_ACKNOWLEDGEMENTS) return;
    const ids = handled.splice(0);
    const attempt: Promise<unknown> = acknowledge(ids, deadline.getOptions())
      .catch(() => handled.push(...ids))
      .finally(() => running.delete(attempt));
    running.add(attempt);
    dueAtMs = performance.now() + intervalMs;
    handlerPause = waitAtMost(attempt, intervalMs / 2);
  };
  const acknowledgeRemaining = async () => {
    if (handled.length > 0) await acknowledge(handled.splice(0), deadline.getOptions()).catch((error) => errors.push(error));
  };
  const timer = setInterval(startAcknowledgement, intervalMs);
  try {
    for (const entry of entries) {
      // A synchronous handler blocks the timers and the requests, and an acknowledgement needs many turns of the event loop.
      await setImmediate();
      if (performance.now() >= dueAtMs) startAcknowledgement();
      await handlerPause;
      if (!deadline.isDefault || deadline.signal?.aborted) deadline.throwIfEnded("the handlers of the entries");
      const { id } = entry;
      try {
        await handle(entry);
        handled.push(id);
      } catch (error) {
        errors.push(error);
      }
    }
  } catch (error) {
    errors.push(error);
  }
  clearInterval(timer);
  // The second call repeats the running acknowledgements that fail.
  await Promise.all([acknowledgeRemaining(), Promise.all(running).then(acknowledgeRemaining)]);
  deadline.signal?.throwIfAborted();
  if (errors.length > 0) throw errors[0];
}

/** Resolves when step has settled, or after timeoutMs. */
function waitAtMost(step: Promise<unknown>, timeoutMs: number): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, timeoutMs);
    void step.finally(() => {
      clearTimeout(timer);
      resolve();
    });
  });
}

/** Leaves time for the entries of an incomplete listing, unless it has none. */
async function listInHalfOfTheTime(list: ReceiveSteps["list"], deadline: Deadline): Promise<Entry[]> {
  if (!deadline.isDefault) {
    try {
      return await list({ signal: deadline.signal, timeoutMs: deadline.getRemainingMs() / 2 });
    } catch (error) {
      if (!hasCode(error, "unavailable") || (error as PollenError).entries?.length) throw error;
    }
  }
  return list(deadline.getOptions());
}

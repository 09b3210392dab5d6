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

/**
 * Handles the listed entries until the deadline, acknowledges them as it goes, and throws the first error at the end.
 * unacknowledged carries the IDs of handled entries to the next call, since a handler can outlast the deadline.
 */
export async function runReceive(steps: ReceiveSteps, deadline: Deadline, unacknowledged = new Set<string>()): Promise<void> {
  const { list, handle } = steps;
  const acknowledge = async (ids: string[], options: RequestOptions) => {
    await steps.acknowledge(ids, options);
    for (const id of ids) unacknowledged.delete(id);
  };
  const errors: unknown[] = [];
  const entries = await listInHalfOfTheTime(list, deadline).catch((error) => {
    errors.push(error);
    return (error as PollenError)?.entries ?? [];
  });
  const [handled, running] = [[...unacknowledged], new Set<Promise<unknown>>()];
  const unhandled = entries.filter(({ id }) => !unacknowledged.has(id));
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
    // A synchronous handler could block this acknowledgement until the deadline again.
    startAcknowledgement();
    await waitAtMost(Promise.all(running), deadline.getRemainingMs() / 2);
    for (const entry of unhandled) {
      // A synchronous handler blocks the timers and the requests, and an acknowledgement needs many turns of the event loop.
      await setImmediate();
      if (performance.now() >= dueAtMs) startAcknowledgement();
      await handlerPause;
      if (!deadline.isDefault || deadline.signal?.aborted) deadline.throwIfEnded("the handlers of the entries");
      const { id } = entry;
      try {
        await handle(entry);
        handled.push(id);
        unacknowledged.add(id);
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

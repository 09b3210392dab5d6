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
  const startAcknowledgement = () => {
    if (handled.length === 0) return;
    const attempt: Promise<unknown> = acknowledge(handled.splice(0), deadline.getOptions())
      .catch((error) => errors.push(error))
      .finally(() => running.delete(attempt));
    running.add(attempt);
  };
  const intervalMs = Math.min(ACKNOWLEDGEMENT_INTERVAL_MS, deadline.isDefault ? Infinity : deadline.getRemainingMs() / 4);
  const timer = setInterval(() => running.size < MAX_RUNNING_ACKNOWLEDGEMENTS && startAcknowledgement(), intervalMs);
  try {
    for (const entry of entries) {
      // The timer and the requests must also run between synchronous handlers.
      await setImmediate();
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
  startAcknowledgement();
  await Promise.all(running);
  deadline.signal?.throwIfAborted();
  if (errors.length > 0) throw errors[0];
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

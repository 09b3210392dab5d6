import { setTimeout as sleep } from "node:timers/promises";
import { isUint8Array } from "node:util/types";

import { RECONNECT_DELAY_MS } from "./connection.js";
import type { Deadline } from "./deadline.js";
import { PollenError, hasCode, hasNoEffect } from "./error.js";
import type { Precondition } from "./precondition.js";
import type { Receipt } from "./receipt.js";
import { copyValue } from "./record.js";
import type { VerifiedRecord } from "./result.js";

/** Returns the value that replaces current, which is null if the name has no value. It may run several times. */
export type Change = (current: VerifiedRecord | null) => Uint8Array | string | Promise<Uint8Array | string>;

export interface UpdateSteps {
  read: () => Promise<VerifiedRecord | null>;
  change: Change;
  write: (value: Buffer, precondition: Precondition) => Promise<Receipt>;
}

/** Repeats steps until a write succeeds. It continues after an unknown outcome only if isIdempotent is set. */
export async function runUpdate({ read, change, write }: UpdateSteps, isIdempotent: boolean, deadline: Deadline) {
  let mayHaveEffect = false;
  try {
    for (;;) {
      const current = await (mayHaveEffect ? repeatUntilConnected(read, deadline) : read());
      const precondition = current ? { ifVersion: current.hash } : { ifAbsent: true };
      const value = await deadline.waitFor(runChange(change, current), "the change function");
      try {
        return await write(value, precondition);
      } catch (error) {
        const isTransient = hasCode(error, "unavailable") || hasCode(error, "superseded") || hasCode(error, "connection");
        const isRepeatable = isIdempotent && isTransient && !hasNoEffect(error);
        if (!isRepeatable && !hasCode(error, "precondition_failed")) throw error;
        mayHaveEffect ||= isRepeatable;
      }
      deadline.throwIfEnded("other devices that write the same name");
    }
  } catch (error) {
    if (!mayHaveEffect || deadline.signal?.aborted) throw error;
    const code = error instanceof PollenError ? error.code : "unavailable";
    throw new PollenError(code, `an earlier attempt may take effect: ${error}`, { cause: error, outcomeUnknown: true });
  }
}

/** Copies a synchronous result before any other code can reuse its buffer. */
async function runChange(change: Change, current: VerifiedRecord | null): Promise<Buffer> {
  const changed = change(current);
  return copyValue(isUint8Array(changed) ? changed : await changed, "the result of change");
}

async function repeatUntilConnected<Value>(step: () => Promise<Value>, deadline: Deadline): Promise<Value> {
  for (;;) {
    try {
      return await step();
    } catch (error) {
      if (!hasCode(error, "connection")) throw error;
    }
    await deadline.waitFor(sleep(RECONNECT_DELAY_MS), "a restart of the peer");
  }
}

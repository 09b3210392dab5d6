import type { Deadline } from "./deadline.js";
import { PollenError, hasCode, hasNoEffect } from "./error.js";
import type { Precondition } from "./precondition.js";
import type { Receipt } from "./receipt.js";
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
      const current = await read();
      const value = await deadline.waitFor((async () => change(current))(), "the change function");
      if (typeof value !== "string" && !(value instanceof Uint8Array)) {
        throw new PollenError("invalid", `the change function returned ${typeof value}, expected a string or a Uint8Array`);
      }
      try {
        return await write(Buffer.from(value), current ? { ifVersion: current.hash } : { ifAbsent: true });
      } catch (error) {
        const isTransient = hasCode(error, "unavailable") || hasCode(error, "superseded");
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

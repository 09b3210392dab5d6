import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import type { Deadline } from "./deadline.js";
import { PollenError } from "./error.js";
import type { SignedRecord } from "./record.js";

const BALLOT_PREFIX = ".pollen/ballot/";
/** A put that lost to another writer waits for one to 1 + BACKOFF_FACTOR times the duration of its attempt. */
const BACKOFF_FACTOR = 4;

/** The response of the next-sequence call. */
export interface NextSequence {
  sequence: string;
  expires_at?: string;
  ballot?: { name: string; sequence: string };
}

/** Returns a result of propose whose ballot, if it has one, is stored. docs/records.md defines ballots. */
export async function reserveWithBallot(
  deadline: Deadline,
  propose: () => Promise<NextSequence>,
  store: (draft: Omit<SignedRecord, "owner" | "valueHash" | "signature">) => Promise<unknown>,
): Promise<NextSequence> {
  for (;;) {
    const startMs = performance.now();
    const next = await propose();
    if (!next.ballot) return next;
    const { name, sequence } = next.ballot;
    // The peer must not obtain a signature for another name of the owner.
    if (!name.startsWith(BALLOT_PREFIX))
      throw new PollenError("invalid", `the peer proposed ${JSON.stringify(name)} as a ballot`);
    try {
      await store({ kind: "value", name, sequence: BigInt(sequence), expiresAt: 1, value: randomBytes(8) });
      return next;
    } catch (error) {
      if (!(error instanceof PollenError)) throw error;
      // The record itself has not been sent, so its outcome is known.
      const message = `the record was not sent, because the write of its ballot failed: ${error.message}`;
      if (error.code !== "superseded") throw new PollenError(error.code, message, { cause: error });
    }
    const delayMs = (performance.now() - startMs) * (1 + Math.random() * BACKOFF_FACTOR);
    await deadline.waitFor(sleep(Math.min(delayMs, deadline.getRemainingMs() / 2)), "another device that writes the same name");
  }
}

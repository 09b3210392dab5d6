import type { Entry } from "./inbox.js";
import type { Result } from "./result.js";

/** The causes of the HTTP API's problem documents, "connection" for a peer that does not answer, and "version_lost" of a watch. */
export type ErrorCode =
  | "invalid"
  | "unauthorized"
  | "forbidden"
  | "not_found"
  | "deleted"
  | "revoked"
  | "expired"
  | "signer_revoked"
  | "superseded"
  | "too_large"
  | "quota"
  | "unavailable"
  | "unknown_path"
  | "method_not_allowed"
  | "precondition_failed"
  | "internal"
  | "connection"
  | "version_lost";

export class PollenError extends Error {
  override readonly name = "PollenError";
  /** Whether the failed write may still take effect. It never replaces a write that begins later. */
  readonly outcomeUnknown: boolean;
  /** Set if listEntries is "unavailable" because it has only these entries. */
  entries?: Entry[];
  /** The same for listRecords. */
  results?: Result[];

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions & { outcomeUnknown?: boolean },
  ) {
    super(message, options);
    this.outcomeUnknown = options?.outcomeUnknown ?? false;
  }
}

export function hasCode(error: unknown, code: ErrorCode): boolean {
  return error instanceof PollenError && error.code === code;
}

/** Returns whether a write that has failed with error is known never to take effect. */
export function hasNoEffect(error: unknown): boolean {
  return error instanceof PollenError && !error.outcomeUnknown;
}

/** Resolves to null where promise fails with code. */
export async function replaceErrorWithNull<Value>(code: ErrorCode, promise: Promise<Value>): Promise<Value | null> {
  try {
    return await promise;
  } catch (error) {
    if (hasCode(error, code)) return null;
    throw error;
  }
}

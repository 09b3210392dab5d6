/** The causes of the HTTP API's problem documents, and "connection" for a peer that does not answer. */
export type ErrorCode =
  | "invalid"
  | "unauthorized"
  | "forbidden"
  | "not_found"
  | "deleted"
  | "revoked"
  | "expired"
  | "superseded"
  | "too_large"
  | "quota"
  | "unavailable"
  | "unknown_path"
  | "method_not_allowed"
  | "precondition_failed"
  | "internal"
  | "connection";

export class PollenError extends Error {
  override readonly name = "PollenError";
  /** Whether the failed write may still take effect. The next write of this client outranks it. */
  readonly outcomeUnknown: boolean;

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

/** Resolves to null where promise fails with code. */
export async function replaceErrorWithNull<Value>(code: ErrorCode, promise: Promise<Value>): Promise<Value | null> {
  try {
    return await promise;
  } catch (error) {
    if (hasCode(error, code)) return null;
    throw error;
  }
}

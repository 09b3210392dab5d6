/** The causes of the HTTP API's problem documents, and "connection" for a peer that does not answer. */
export type ErrorCode =
  | "invalid"
  | "unauthorized"
  | "forbidden"
  | "not_found"
  | "deleted"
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

/** After "unavailable", "quota" or "connection", a write may still take effect. Repeating it is safe. */
export class PollenError extends Error {
  override readonly name = "PollenError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

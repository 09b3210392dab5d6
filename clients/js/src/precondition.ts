import type { ApiRequest } from "./connection.js";
import { PollenError } from "./error.js";
import { decodeHash } from "./record.js";

/** A write whose precondition does not hold fails with the code "precondition_failed", and has no effect. */
export interface Precondition {
  /** Requires that the name has a value, and that its version has this hash: that of a record or a receipt. */
  ifVersion?: string;
  /** Requires that the name has no value: it was never written, or is deleted or expired. */
  ifAbsent?: boolean;
}

/** Returns the conditional headers of a write, or undefined if it is unconditional. */
export function encodePrecondition(options: Precondition): ApiRequest["headers"] {
  // { ifVersion: record?.hash } must not become an unconditional write if there is no record.
  if (!("ifVersion" in options)) return options.ifAbsent ? { "if-none-match": "*" } : undefined;
  if (options.ifAbsent) throw new PollenError("invalid", "ifVersion and ifAbsent are both set, expected at most one");
  return { "if-match": `"${decodeHash("ifVersion", options.ifVersion as string).toString("hex")}"` };
}

/** Throws if options has a precondition, which operation would ignore. */
export function rejectPrecondition(operation: string, options: object): void {
  if (encodePrecondition(options)) throw new PollenError("invalid", `${operation} takes neither ifVersion nor ifAbsent`);
}

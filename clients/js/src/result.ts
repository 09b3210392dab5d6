import type { RecordJson, SignedRecord } from "./record.js";

/** The outcome of reading one address. A record has been verified. */
export type Result = { address: string } & (
  | { outcome: "ok" | "deleted" | "revoked" | "expired"; record: SignedRecord }
  | { outcome: "not_found" | "invalid" | "quota" | "unavailable"; record?: undefined; detail: string }
);

export type ResultJson = Omit<Result, "record"> & { record?: RecordJson };

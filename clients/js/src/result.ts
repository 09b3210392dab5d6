import type { RecordJson, SignedRecord } from "./record.js";

/** A record that a read has returned. */
export interface VerifiedRecord extends SignedRecord {
  /** Identifies this version, as the value for the option ifVersion. */
  hash: string;
}

/** The outcome of reading one address. A record has been verified. "revoked" has none if its account is deleted, and "expired" if its blob is forgotten. */
export type Result = { address: string } & (
  | { outcome: "ok" | "deleted" | "revoked" | "expired"; record: VerifiedRecord }
  | {
      outcome: "not_found" | "revoked" | "expired" | "signer_revoked" | "invalid" | "quota" | "unavailable";
      record?: undefined;
      detail: string;
    }
);

export type ResultJson = Omit<Result, "record"> & { record?: RecordJson };

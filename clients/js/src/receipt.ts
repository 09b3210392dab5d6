import type { ApiResponse } from "./connection.js";
import { PollenError } from "./error.js";
import { type SignedRecord, computeHash, hashRecord } from "./record.js";
import type { StoredWrite } from "./write.js";

/** Identifies a saved version. */
export interface Receipt {
  owner: string;
  name: string;
  sequence: bigint;
  hash: string;
}

/** The fields of a written record that the caller knows. The peer chooses the others. */
export type ExpectedRecord = Pick<SignedRecord, "kind" | "owner" | "name" | "value"> &
  Partial<Pick<SignedRecord, "sequence" | "expiresAt">>;

/** Throws unless response confirms that a quorum has stored the expected record. */
export function verifyReceipt({ headers, body }: ApiResponse, expected: ExpectedRecord): StoredWrite<Receipt> {
  try {
    const json = JSON.parse(body.toString());
    const record: SignedRecord = {
      ...expected,
      owner: expected.owner.toLowerCase(),
      // The header keeps all 64 bits, unlike a JSON number.
      sequence: expected.sequence ?? BigInt(String(headers["pollen-sequence"])),
      expiresAt: expected.expiresAt ?? Number(headers["pollen-expires-at"]),
      valueHash: computeHash(expected.value),
      signature: Buffer.alloc(0),
    };
    const { owner, name, sequence, valueHash, expiresAt } = record;
    const hash = hashRecord(record);
    const blobAddress = `${owner}/${valueHash}${expiresAt === 0 ? "" : `@${expiresAt}`}`;
    if (record.kind === "blob" ? json.address !== blobAddress : json.hash !== hash) throw new Error("it names another record");
    const savedIn = String(headers["pollen-saved-in-ms"]);
    if (!/^\d+$/.test(savedIn)) throw new Error(`Pollen-Saved-In-Ms is ${savedIn}`);
    return { value: { owner, name, sequence, hash }, savedInMs: Number(savedIn), expiresAt };
  } catch (error) {
    throw new PollenError("invalid", `the peer returned an invalid receipt: ${error}`, { cause: error, outcomeUnknown: true });
  }
}

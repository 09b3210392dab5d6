import type { ApiResponse } from "./connection.js";
import { PollenError } from "./error.js";
import { type Header, type SignedRecord, computeHash, hashRecord } from "./record.js";

/** Identifies a saved version. */
export interface Receipt {
  owner: string;
  name: string;
  sequence: bigint;
  /** The value for the option ifVersion. */
  hash: string;
}

/** The fields of a written record that the caller knows. The peer chooses the others. */
export type ExpectedRecord = Pick<SignedRecord, "kind" | "owner" | "name" | "value"> &
  Partial<Pick<Header, "sequence" | "expiresAt" | "certificate">>;

export function buildReceipt(record: Omit<Header, "valueHash">): Receipt {
  const { owner, name, sequence, value } = record;
  return { owner: owner.toLowerCase(), name, sequence, hash: hashRecord({ ...record, valueHash: computeHash(value) }) };
}

/** Throws unless response confirms that the expected record is saved. */
export function verifyReceipt({ headers, body }: ApiResponse, expected: ExpectedRecord): Receipt {
  try {
    const json = JSON.parse(body.toString());
    // The header keeps all 64 bits, unlike a JSON number.
    const sequence = expected.sequence ?? BigInt(String(headers["pollen-sequence"]));
    const expiresAt = expected.expiresAt ?? Number(headers["pollen-expires-at"]);
    const receipt = buildReceipt({ ...expected, sequence, expiresAt });
    const isExpected =
      expected.kind === "blob"
        ? json.address === `${receipt.owner}/${computeHash(expected.value)}${expiresAt === 0 ? "" : `@${expiresAt}`}`
        : json.hash === receipt.hash;
    if (!isExpected) throw new Error("it names another record");
    return receipt;
  } catch (error) {
    throw new PollenError("invalid", `the peer returned an invalid receipt: ${error}`, { cause: error, outcomeUnknown: true });
  }
}

import { PollenError } from "./error.js";

const ALPHABET = "abcdefghijklmnopqrstuvwxyz234567";
/** 52 base32 characters hold 260 bits, so the last four are zero. */
const OWNER_PATTERN = /^[a-z2-7]{51}[aq]$/i;

/** Returns the owner id of a 32-byte Ed25519 public key: RFC 4648 base32, lower case, unpadded. */
export function encodeOwner(publicKey: Buffer): string {
  const digits = (BigInt(`0x${publicKey.toString("hex")}`) << 4n).toString(32).padStart(52, "0");
  return Array.from(digits, (digit) => ALPHABET[parseInt(digit, 32)]).join("");
}

/** The inverse of encodeOwner, for either case. */
export function decodeOwner(owner: string): Buffer {
  if (!OWNER_PATTERN.test(owner)) {
    throw new PollenError("invalid", `owner ${JSON.stringify(owner)} is not 52 base32 characters (a-z, 2-7)`);
  }
  const bits = Array.from(owner.toLowerCase()).reduce((sum, character) => (sum << 5n) | BigInt(ALPHABET.indexOf(character)), 0n);
  return Buffer.from((bits >> 4n).toString(16).padStart(64, "0"), "hex");
}

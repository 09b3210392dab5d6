import { createHash, createPublicKey, verify } from "node:crypto";
import { isUint8Array } from "node:util/types";

import * as ed25519 from "@noble/ed25519";

import { PollenError } from "./error.js";
import { decodeOwner, encodeOwner } from "./owner.js";

/** The limits of a record, in bytes. */
export const MAX_VALUE_SIZE = 4096;
export const MAX_NAME_SIZE = 255;

/** The sequence of every revocation, and of no other record. */
export const REVOCATION_SEQUENCE = (1n << 64n) - 1n;

const FORMAT_VERSION = 1;
const SIGNATURE_SIZE = 64;
const SIGNATURE_DOMAIN = Buffer.from("pollen record v1\0");
const ACCOUNT_DOMAIN = Buffer.from("pollen account v1\0");
const ACCOUNT_PREFIX = Buffer.from("0084ea367a", "hex");
const CERTIFICATE_DOMAIN = Buffer.from("pollen device certificate v1\0");
const GENERATION_SHIFT = 38n;
const MAX_REVISION = (1n << 14n) - 1n;
const MAX_EXPIRES_AT = 253402300799;
/** In the order of their codes. */
const KINDS = ["value", "tombstone", "blob", "revocation"] as const;

ed25519.hashes.sha512 ??= (message) => createHash("sha512").update(message).digest();

export type Kind = (typeof KINDS)[number];

/** One signed version of a value. docs/records.md defines the format. */
export interface SignedRecord {
  kind: Kind;
  owner: string;
  name: string;
  sequence: bigint;
  /** Unix time in seconds, or 0 for never. */
  expiresAt: number;
  /** Empty once the network has dropped an expired value. */
  value: Buffer;
  /** The SHA-256 of the value, in hexadecimal. */
  valueHash: string;
  signature: Buffer;
  /** Present exactly if owner is an account. */
  certificate?: Certificate;
}

/** Names the device that has signed a record of an account. signature is that of root, in base64. */
export interface Certificate {
  root: string;
  device: string;
  signature: string;
  /** The generation for which root has signed, if it is not that of the record. They differ after a rollback. */
  generation?: number;
}

/** The JSON form of a SignedRecord. */
export interface RecordJson {
  kind: Kind;
  owner: string;
  name: string;
  sequence: string;
  expires_at: string;
  value: string;
  value_hash: string;
  signature: string;
  certificate?: Certificate;
}

export type Header = Omit<SignedRecord, "signature" | "certificate"> & { certificate?: Pick<Certificate, "device"> };

/** Returns the SHA-256 of data in hexadecimal. */
export function computeHash(data: Uint8Array): string {
  return createHash("sha256").update(data).digest("hex");
}

/** Parses 64 hexadecimal digits. field names them in an error. */
export function decodeHash(field: string, text: string): Buffer {
  requireValid(
    typeof text === "string" && /^[0-9a-f]{64}$/i.test(text),
    `${field} ${JSON.stringify(text)} is not 64 hexadecimal digits`,
  );
  return Buffer.from(text, "hex");
}

function requireValid(condition: boolean, message: string): void {
  if (!condition) throw new PollenError("invalid", message);
}

/** Returns the bytes of a caller's value, which later changes of that do not affect. field names it in an error. */
export function copyValue(value: Uint8Array | string, field = "value"): Buffer {
  requireValid(
    typeof value === "string" || isUint8Array(value),
    `${field} has type ${typeof value}, expected a string or a Uint8Array`,
  );
  return Buffer.from(value);
}

/** Throws unless name is 1 to MAX_NAME_SIZE bytes of UTF-8. */
export function validateName(name: string): void {
  const encoded = Buffer.from(name);
  requireValid(
    encoded.length > 0 && encoded.length <= MAX_NAME_SIZE,
    `name is ${encoded.length} bytes, expected 1 to ${MAX_NAME_SIZE}`,
  );
  requireValid(encoded.toString() === name, `name ${JSON.stringify(name)} has an unpaired surrogate`);
}

/** Throws unless the fields of record are consistent. */
export function validateFields(record: Header): void {
  const { kind, sequence, expiresAt, value } = record;
  if (value.length > MAX_VALUE_SIZE) {
    throw new PollenError("too_large", `value is ${value.length} bytes, limit is ${MAX_VALUE_SIZE}`);
  }
  requireValid(KINDS.includes(kind), `kind is ${kind}, expected one of ${KINDS.join(", ")}`);
  requireValid(sequence >= 1n && sequence < 1n << 64n, `sequence is ${sequence}, expected 1 to 2^64 - 1`);
  requireValid(
    Number.isInteger(expiresAt) && expiresAt >= 0 && expiresAt <= MAX_EXPIRES_AT,
    `expiresAt is ${expiresAt}, expected seconds from 0 to ${MAX_EXPIRES_AT}`,
  );
  requireValid(
    computeHash(value) === record.valueHash || (value.length === 0 && expiresAt !== 0),
    "value does not match valueHash",
  );
  requireValid(
    kind === "value" || kind === "blob" || (value.length === 0 && expiresAt === 0),
    `a ${kind} has no value and no expiry`,
  );
  requireValid(
    (kind === "revocation") === (sequence === REVOCATION_SEQUENCE),
    `a revocation, and no other kind, has sequence ${REVOCATION_SEQUENCE}`,
  );
  if (kind === "blob") {
    requireValid(record.name === "" && sequence === 1n, "a blob has no name, and sequence 1");
  } else {
    validateName(record.name);
  }
}

function encodeHeader(record: Header): Buffer {
  const integers = Buffer.alloc(16);
  integers.writeBigUInt64BE(record.sequence, 0);
  integers.writeBigUInt64BE(BigInt(record.expiresAt), 8);
  const prefix = Buffer.of(FORMAT_VERSION, KINDS.indexOf(record.kind));
  return Buffer.concat([
    prefix,
    decodeOwner(record.owner),
    record.certificate ? decodeOwner(record.certificate.device) : Buffer.alloc(0),
    integers,
    decodeHash("valueHash", record.valueHash),
    Buffer.from(record.name),
  ]);
}

/** Returns the bytes that the owner signs. */
export function buildSignedMessage(networkId: string, record: Header): Buffer {
  return Buffer.concat([SIGNATURE_DOMAIN, decodeHash("network id", networkId), encodeHeader(record)]);
}

/** Returns the digest that identifies a version, in hexadecimal. */
export function hashRecord(record: Header): string {
  return computeHash(encodeHeader(record));
}

/** Returns the id of the account whose root key is that of the owner root. */
export function deriveAccount(root: string): string {
  const hash = createHash("sha256").update(ACCOUNT_DOMAIN).update(decodeOwner(root)).digest();
  return encodeOwner(Buffer.concat([ACCOUNT_PREFIX, hash]).subarray(0, hash.length));
}

/** Throws a PollenError unless record is valid and its owner signed it for this network, or a device that was once its. */
export function verifyRecord(networkId: string, record: SignedRecord): void {
  validateFields(record);
  const { certificate, kind, owner, sequence } = record;
  if (certificate) {
    requireValid(
      deriveAccount(certificate.root) === owner.toLowerCase() && (kind === "value" || kind === "tombstone"),
      `the certificate does not allow a ${kind} of ${owner}`,
    );
    const own = sequence >> GENERATION_SHIFT;
    const earlier = certificate.generation ?? 0;
    requireValid(
      (own & MAX_REVISION) === 0n ? Number.isInteger(earlier) && earlier > 0 && earlier < own : earlier === 0,
      `generation ${own} allows no certificate with generation ${earlier}`,
    );
    const generation = Buffer.alloc(8);
    generation.writeBigUInt64BE(BigInt(earlier) || own);
    const message = [CERTIFICATE_DOMAIN, decodeHash("network id", networkId), decodeOwner(certificate.device), generation];
    verifySignature(certificate.root, Buffer.concat(message), Buffer.from(certificate.signature, "base64"));
  }
  verifySignature(certificate?.device ?? owner, buildSignedMessage(networkId, record), record.signature);
}

function verifySignature(signer: string, message: Buffer, signature: Buffer): void {
  requireValid(
    isSignatureValid(decodeOwner(signer), message, signature),
    `signature does not match owner ${signer} in this network`,
  );
  requireValid(
    !ed25519.Point.fromBytes(decodeOwner(signer), true).isSmallOrder(),
    `owner ${signer} has small order, so anyone can sign for it`,
  );
}

/** Applies the rules of ZIP 215, as peers do. OpenSSL is much faster, but accepts only a subset of those signatures. */
function isSignatureValid(publicKey: Buffer, message: Buffer, signature: Buffer): boolean {
  if (signature.length !== SIGNATURE_SIZE) return false;
  const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: publicKey.toString("base64url") } });
  return verify(null, message, key, signature) || ed25519.verify(signature, message, publicKey, { zip215: true });
}

/** Returns the form of record that JSON.stringify accepts. */
export function encodeRecord({ kind, owner, name, ...record }: SignedRecord): RecordJson {
  return {
    kind,
    owner,
    name,
    sequence: String(record.sequence),
    expires_at: String(record.expiresAt),
    value: record.value.toString("base64"),
    value_hash: record.valueHash,
    signature: record.signature.toString("base64"),
    ...(record.certificate && { certificate: record.certificate }),
  };
}

/** The inverse of encodeRecord. It does not verify the record. */
export function decodeRecord({ kind, owner, name, ...json }: RecordJson): SignedRecord {
  return {
    kind,
    owner,
    name,
    sequence: BigInt(json.sequence),
    expiresAt: Number(json.expires_at),
    value: Buffer.from(json.value, "base64"),
    valueHash: json.value_hash,
    signature: Buffer.from(json.signature, "base64"),
    ...(json.certificate && { certificate: json.certificate }),
  };
}

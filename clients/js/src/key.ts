import { type KeyObject, createPrivateKey, createPublicKey, randomBytes, sign } from "node:crypto";

import { PollenError } from "./error.js";
import { createPrivateFile } from "./file.js";
import { encodeOwner } from "./owner.js";
import { type Kind, type SignedRecord, buildSignedMessage, computeHash, copyValue, validateFields } from "./record.js";
import { readLine } from "./text.js";

const SEED_SIZE = 32;
/** The PKCS #8 encoding of an Ed25519 key is this prefix and the seed (RFC 8410). */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
const KEY_FILE_PATTERN = /^pollen-key-v1:([a-z2-7]{52}):([0-9a-f]{64})$/;

/** The fields that an owner chooses. The defaults are those of an empty value that never expires. */
export interface Draft {
  kind?: Kind;
  name?: string;
  sequence: bigint;
  /** Unix time in seconds. */
  expiresAt?: number;
  /** A string is encoded as UTF-8. */
  value?: Uint8Array | string;
}

/** The secret key of an owner. It never leaves this process. */
export class OwnerKey {
  /** The owner id: the public key in base32. */
  readonly owner: string;
  readonly #privateKey: KeyObject;

  /** Creates the key of an Ed25519 seed, by default a random one. */
  constructor(seed: Uint8Array = randomBytes(SEED_SIZE)) {
    if (seed.length !== SEED_SIZE) throw new PollenError("invalid", `seed is ${seed.length} bytes, expected ${SEED_SIZE}`);
    this.#privateKey = createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, seed]), format: "der", type: "pkcs8" });
    this.owner = encodeOwner(createPublicKey(this.#privateKey).export({ format: "der", type: "spki" }).subarray(-32));
  }

  /** Reads a file that save or `pollen keygen` wrote. */
  static async load(path: string): Promise<OwnerKey> {
    const match = KEY_FILE_PATTERN.exec((await readLine(path)).toLowerCase());
    if (!match) throw new PollenError("invalid", `${path} is not a Pollen key: expected the single line pollen-key-v1:ID:SEED`);
    const key = new OwnerKey(Buffer.from(match[2], "hex"));
    if (key.owner !== match[1]) throw new PollenError("invalid", `${path} is corrupt: the seed does not match the id`);
    return key;
  }

  /** Writes a new key file that only the user can read. It never overwrites. */
  async save(path: string): Promise<void> {
    await createPrivateFile(path, `pollen-key-v1:${this.owner}:${this.exportSeed().toString("hex")}\n`);
  }

  /** Returns the secret seed, for storage in a keychain. */
  exportSeed(): Buffer {
    return this.#privateKey.export({ format: "der", type: "pkcs8" }).subarray(-SEED_SIZE);
  }

  /** Signs draft for one network, without contacting it. */
  sign(networkId: string, { kind = "value", name = "", sequence, expiresAt = 0, value = "" }: Draft): SignedRecord {
    const bytes = copyValue(value);
    const header = { kind, owner: this.owner, name, sequence, expiresAt, value: bytes, valueHash: computeHash(bytes) };
    validateFields(header);
    return { ...header, signature: sign(null, buildSignedMessage(networkId, header), this.#privateKey) };
  }
}

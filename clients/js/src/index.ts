export { PollenClient } from "./client.js";
export type { BlobAddress, BlobReadOptions, ConnectOptions, PutOptions, ReadOptions, Settings, SignOptions } from "./client.js";
export type { RequestOptions } from "./deadline.js";
export { PollenError } from "./error.js";
export type { ErrorCode } from "./error.js";
export { OwnerKey } from "./key.js";
export type { Draft } from "./key.js";
export { MAX_LARGE_VALUE_SIZE } from "./large.js";
export {
  MAX_NAME_SIZE,
  MAX_VALUE_SIZE,
  REVOCATION_SEQUENCE,
  decodeRecord,
  encodeRecord,
  hashRecord,
  verifyRecord,
} from "./record.js";
export type { Kind, RecordJson, SignedRecord } from "./record.js";
export type { Receipt } from "./receipt.js";
export type { Result } from "./result.js";
export type { PeerStatus } from "./status.js";
export type { PendingWrite } from "./write.js";

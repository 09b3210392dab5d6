export { PollenClient } from "./client.js";
export type {
  Account,
  BlobAddress,
  BlobOptions,
  BlobReadOptions,
  ConnectOptions,
  DeleteOptions,
  PendingWrite,
  PutOptions,
  ReadOptions,
  Settings,
  SignOptions,
  UpdateOptions,
} from "./client.js";
export type { RequestOptions } from "./deadline.js";
export { PollenError } from "./error.js";
export type { ErrorCode } from "./error.js";
export { MAX_ENTRY_SIZE } from "./inbox.js";
export type { AppendOptions, Entry, InboxLimits, InboxResult } from "./inbox.js";
export { OwnerKey } from "./key.js";
export type { Draft } from "./key.js";
export { MAX_LARGE_VALUE_SIZE } from "./large.js";
export {
  MAX_NAME_SIZE,
  MAX_VALUE_SIZE,
  REVOCATION_SEQUENCE,
  decodeRecord,
  deriveAccount,
  encodeRecord,
  hashRecord,
  verifyRecord,
} from "./record.js";
export type { Certificate, Kind, RecordJson, SignedRecord } from "./record.js";
export type { Receipt } from "./receipt.js";
export type { Precondition } from "./precondition.js";
export type { Result, VerifiedRecord } from "./result.js";
export { spawnPeer } from "./spawn.js";
export type { SpawnOptions, SpawnedPeer } from "./spawn.js";
export type { PeerStatus } from "./status.js";
export type { Change } from "./update.js";
export type { Watcher } from "./watch.js";

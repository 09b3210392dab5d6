import { validateName } from "./record.js";

export function encodePath(owner: string, name: string): string {
  validateName(name);
  return `${encodeURIComponent(owner)}/${encodeURIComponent(name)}`;
}

export function encodeBlobPath(owner: string, valueHash: string, expiresAt: number): string {
  return `/v1/blobs/${encodePath(owner, expiresAt === 0 ? valueHash : `${valueHash}@${expiresAt}`)}`;
}

/** Returns Unix seconds, in which 0 means never. */
export function encodeTime(expiresAt?: Date): number {
  return expiresAt ? Math.max(Math.floor(expiresAt.getTime() / 1000), 1) : 0;
}

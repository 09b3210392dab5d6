import type { Deadline } from "./deadline.js";
import { PollenError, hasCode, hasNoEffect } from "./error.js";
import type { Receipt } from "./receipt.js";

/** The limit of the peer. No write is saved with one of this many sequences below a multiple of SEQUENCE_UNIT. */
const MAX_COALESCED_WRITES = 512;
const SEQUENCE_UNIT = 1024n;

/** Returns the sequence for a put that replaces waiting ones, so that no conditional write comes between their receipts and it. */
export function alignSequence(nextSequence: bigint): bigint {
  const offset = nextSequence % SEQUENCE_UNIT;
  // Only the last sequence of an era has a higher offset.
  return offset > 0n && offset < MAX_COALESCED_WRITES ? nextSequence - offset + SEQUENCE_UNIT : nextSequence;
}

export interface QueuedWrite {
  send: (replacesWrites: boolean) => Promise<Receipt>;
  /** Set for an unconditional put or deletion. Returns its receipt if a later one replaces it before it is sent. */
  deriveReceipt?: (sequence: bigint) => Receipt;
}

interface Entry extends QueuedWrite {
  resolve: (receipt: Receipt) => void;
  reject: (error: unknown) => void;
  /** Stops the timeout of the wait. */
  stopWaiting?: () => void;
  isCancelled?: boolean;
}

/** Runs the writes of each address in the order of their calls. Concurrent HTTP requests have no order. */
export class WriteQueue {
  readonly #queues = new Map<string, Entry[]>();

  enqueue(address: string, deadline: Deadline, write: QueuedWrite): Promise<Receipt> {
    return new Promise((resolve, reject) => {
      const entry: Entry = { ...write, resolve, reject };
      const queue = this.#queues.get(address);
      if (!queue) return void this.#drainQueue(address, [entry]);
      queue.push(entry);
      entry.stopWaiting = deadline.onEnd(`another write of ${address}`, (error) => {
        entry.isCancelled = true;
        reject(error);
      });
    });
  }

  async #drainQueue(address: string, queue: Entry[]): Promise<void> {
    this.#queues.set(address, queue);
    while (queue.length > 0) queue.unshift(...(await sendLast(takeBatch(queue))));
    this.#queues.delete(address);
  }
}

/** Removes the first write from queue, or the first run of unconditional ones. */
function takeBatch(queue: Entry[]): Entry[] {
  const end = queue.findIndex((entry, index) => !entry.deriveReceipt || index === MAX_COALESCED_WRITES);
  return queue.splice(0, end < 0 ? queue.length : Math.max(end, 1)).filter((entry) => !entry.isCancelled);
}

/** Sends the last write of batch in place of all, and returns those that must wait for another turn. */
async function sendLast(batch: Entry[]): Promise<Entry[]> {
  const last = batch.pop();
  if (!last) return [];
  last.stopWaiting?.();
  try {
    const receipt = await last.send(batch.length > 0);
    batch.forEach((entry, index) => entry.resolve(entry.deriveReceipt!(receipt.sequence - BigInt(batch.length - index))));
    last.resolve(receipt);
  } catch (error) {
    last.reject(error);
    const isRevoked = hasCode(error, "revoked");
    if (hasNoEffect(error) && !isRevoked) return batch;
    // To send an earlier write now could reverse the order of the calls.
    const message = `the write was not sent, because a later one of its name replaced it and then failed: ${error}`;
    for (const entry of batch) entry.reject(new PollenError(isRevoked ? "revoked" : "unavailable", message, { cause: error }));
  }
  for (const entry of batch) entry.stopWaiting?.();
  return [];
}

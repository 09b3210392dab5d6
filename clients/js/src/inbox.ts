import type { Connection } from "./connection.js";
import type { RequestOptions } from "./deadline.js";
import { openEventStream, streamResults } from "./watch.js";

export const MAX_ENTRY_SIZE = 1024;
/** The number of ids in one request. */
export const MAX_ACKNOWLEDGED_COUNT = 256;

/** Bounds on the unacknowledged entries. A missing or zero limit selects its default, and -1 stands for zero. */
export interface InboxLimits {
  /** Shared by all senders without a ticket. The default is 256. */
  strangerCapacity?: number;
  /** Applies to each ticket. The default is 64. */
  ticketCapacity?: number;
  /** An entry without a ticket costs 2 ** workBits hashes. The default is 18. */
  workBits?: number;
}

export interface AppendOptions extends RequestOptions {
  /** A result of the inbox owner's issueTicket. */
  ticket?: string;
}

/** A value that sender has signed, as verified by the peer. */
export interface Entry {
  id: string;
  sender: string;
  value: Buffer;
}

export type EntryJson = Omit<Entry, "value"> & { value: string };

/** An incomplete listing is "unavailable", and has some entries. */
type InboxState<Item> =
  { outcome: "ok"; entries: Item[] } | { outcome: "not_found" | "quota" | "unavailable"; detail: string; entries?: Item[] };

export type InboxResult = InboxState<Entry>;

export function decodeEntries(entries: EntryJson[]): Entry[] {
  return entries.map((entry) => ({ ...entry, value: Buffer.from(entry.value, "base64") }));
}

/** Yields the states of the inbox at path, without the repetitions that reconnections cause. */
export async function* streamInbox(
  connection: Connection,
  path: string,
  signal?: AbortSignal,
): AsyncGenerator<InboxResult, void> {
  const describeOutage = (detail: string): InboxState<EntryJson>[] => [{ outcome: "unavailable", detail }];
  let previousSummary: string | undefined;
  const openStream = () => openEventStream<InboxState<EntryJson>>(connection, { method: "GET", path }, signal);
  for await (const state of streamResults(openStream, describeOutage, signal)) {
    const summary = `${state.outcome} ${state.entries?.map(({ id }) => id)}`;
    const decoded = state.entries ? { ...state, entries: decodeEntries(state.entries) } : state;
    if (summary !== previousSummary) yield decoded as InboxResult;
    previousSummary = summary;
  }
}

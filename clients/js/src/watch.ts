import { setTimeout as sleep } from "node:timers/promises";

import type { ApiRequest, Connection } from "./connection.js";
import { PollenError, hasCode } from "./error.js";
import { hashRecord } from "./record.js";
import type { Result, ResultJson } from "./result.js";

const RECONNECT_DELAY_MS = 500;
/** The time without a connection after which all addresses are unavailable. A restart of the peer takes less. */
const MAX_DISCONNECTION_MS = 5000;

/** Yields the results of the peer across reconnections, so they can repeat. */
export async function* streamResults(
  connection: Connection,
  addresses: string[],
  signal?: AbortSignal,
): AsyncGenerator<ResultJson> {
  const request: ApiRequest = { method: "POST", path: "/v1/watch", body: JSON.stringify({ addresses }) };
  let disconnectedAtMs: number | undefined;
  while (!signal?.aborted) {
    try {
      for await (const json of connection.streamEvents<ResultJson>(request, signal)) {
        disconnectedAtMs = undefined;
        yield json;
      }
      throw new PollenError("connection", "the peer has ended the watch");
    } catch (error) {
      if (signal?.aborted) return;
      if (!hasCode(error, "connection") && !hasCode(error, "unavailable")) throw error;
      disconnectedAtMs ??= performance.now();
      if (performance.now() - disconnectedAtMs >= MAX_DISCONNECTION_MS) {
        for (const address of addresses) yield { address, outcome: "unavailable", detail: String(error) } as ResultJson;
      }
    }
    await sleep(RECONNECT_DELAY_MS, undefined, { signal }).catch(() => {}); // The loop condition handles an abort.
  }
}

/** Passes a result only if it is newer than the earlier ones of its address, or begins or ends an error. */
export class ChangeFilter {
  readonly #delivered = new Map<string, { rank: string; outcome: Result["outcome"] }>();

  admitResult(result: Result): boolean {
    const previous = this.#delivered.get(result.address);
    const isError = !result.record && result.outcome !== "not_found";
    const rank = isError ? (previous?.rank ?? "") : rankResult(result);
    if (previous && (rank < previous.rank || (rank === previous.rank && result.outcome === previous.outcome))) return false;
    this.#delivered.set(result.address, { rank, outcome: result.outcome });
    return true;
  }
}

/** Returns a string that sorts the results of one address by sequence, record hash and expiry. */
function rankResult({ record, outcome }: Result): string {
  return record ? `${record.sequence.toString(16).padStart(16, "0")}${hashRecord(record)}${outcome === "expired" ? 1 : 0}` : "0";
}

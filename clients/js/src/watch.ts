import { setTimeout as sleep } from "node:timers/promises";

import type { ApiRequest, Connection } from "./connection.js";
import { PollenError, hasCode } from "./error.js";
import type { Result } from "./result.js";

const RECONNECT_DELAY_MS = 500;
/** The time without a connection after which all addresses are unavailable. A restart of the peer takes less. */
const MAX_DISCONNECTION_MS = 5000;

/** Yields the events of request across reconnections, so they can repeat. describeOutage supplies those of a long disconnection. */
export async function* streamResults<Event>(
  connection: Connection,
  request: ApiRequest,
  describeOutage: (detail: string) => Event[],
  signal?: AbortSignal,
): AsyncGenerator<Event> {
  let disconnectedAtMs: number | undefined;
  while (!signal?.aborted) {
    try {
      for await (const json of connection.streamEvents<Event>({ ...request, query: { partial: "true" } }, signal)) {
        disconnectedAtMs = undefined;
        yield json;
      }
      throw new PollenError("connection", "the peer has ended the watch");
    } catch (error) {
      if (signal?.aborted) return;
      if (!hasCode(error, "connection") && !hasCode(error, "unavailable")) throw error;
      disconnectedAtMs ??= performance.now();
      if (performance.now() - disconnectedAtMs >= MAX_DISCONNECTION_MS) yield* describeOutage(String(error));
    }
    await sleep(RECONNECT_DELAY_MS, undefined, { signal }).catch(() => {}); // The loop condition handles an abort.
  }
}

/** Passes a result only if it is newer than the earlier ones of its address, or begins or ends an error. */
export class ChangeFilter {
  /** state is the latest result that is no error, and outcome that of the latest result. */
  readonly #delivered = new Map<string, { state?: Result; outcome: Result["outcome"] }>();

  /** Throws "version_lost" for an older version: one peer process never goes back, so a new one has not found the newer. */
  admitResult(result: Result): boolean {
    const previous = this.#delivered.get(result.address);
    const isError = !result.record && result.outcome !== "not_found";
    const [rank, previousRank] = [rankVersion(result), rankVersion(previous?.state)];
    if (!isError && rank < previousRank) {
      const found = result.record ? `sequence ${result.record.sequence}` : "no version";
      const message = `the watch has delivered sequence ${previous?.state?.record?.sequence} of ${result.address}, which was never saved and is lost: the network has ${found}; start a new watch`;
      throw new PollenError("version_lost", message);
    }
    const isNewer = !isError && rank > previousRank;
    const revivesExpired = result.outcome === "ok" && previous?.state?.outcome === "expired";
    if (!isNewer && (revivesExpired || result.outcome === previous?.outcome)) return false;
    this.#delivered.set(result.address, { state: isError ? previous?.state : result, outcome: result.outcome });
    return true;
  }
}

/** Returns a string that sorts the versions of one address by sequence and record hash. */
function rankVersion(result?: Result): string {
  return result?.record ? result.record.sequence.toString(16).padStart(16, "0") + result.record.hash : "";
}

import { type IncomingMessage, request } from "node:http";
import { join } from "node:path";
import { stringify as encodeQuery } from "node:querystring";
import { buffer } from "node:stream/consumers";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";

import { type Deadline, MAX_TIMEOUT_MS } from "./deadline.js";
import { PollenError } from "./error.js";
import { Limiter } from "./limiter.js";
import { type VerifiedRequestOptions, VerifyingAgent } from "./proof.js";
import { readLine } from "./text.js";

export interface Endpoint {
  url: string;
  token: string;
}

/** A peer's data directory, or the URL and token of its API. */
export type PeerLocation = { dataDirectory: string } | Endpoint;

export interface ApiRequest {
  method: "GET" | "PUT" | "POST" | "DELETE";
  /** Percent-encoded already. */
  path: string;
  /** An array repeats its parameter. */
  query?: Record<string, string | string[]>;
  headers?: Record<string, string>;
  body?: Uint8Array | string;
  /** Makes the outcome of a request without a response unknown. */
  isWrite?: boolean;
  /** Makes the request fail unless "self" stands for this owner. */
  owner?: string;
  /** Leaves a default timeout to the peer, which counts it from the latest progress. */
  isLong?: boolean;
}

export interface ApiResponse {
  headers: IncomingMessage["headers"];
  body: Buffer;
}

/** The time beyond the deadline in which the peer may report its own, more specific timeout. */
const RESPONSE_MARGIN_MS = 1000;
/** The silence after which an event stream counts as broken. It has a comment every 15 s. */
const MAX_STREAM_SILENCE_MS = 30_000;
/** Limits the connections of reads, and those of writes, which take longer. Each event stream has its own. */
const MAX_CONNECTIONS = 128;

/** The time between the checks of the peer during a request without a timeout, and the timeout of each. */
const PROBE_INTERVAL_MS = 5000;
export const RECONNECT_DELAY_MS = 500;

/** The cause of a "connection" error if the peer has kept the connection open, and sent nothing. */
export class SilenceError extends Error {}

/** Sends requests to one peer. It uses node:http, because fetch would rewrite the names "." and "..". */
export class Connection {
  /** Once it is set, a peer of another network refuses every request. */
  networkId?: string;
  readonly #location: PeerLocation;
  readonly #agent = new VerifyingAgent();
  readonly #reads = new Limiter(MAX_CONNECTIONS);
  readonly #writes = new Limiter(MAX_CONNECTIONS);
  #endpointRead?: Promise<Endpoint>;

  constructor(location: PeerLocation) {
    this.#location = location;
  }

  /** Returns a successful response. */
  async call(apiRequest: ApiRequest, deadline: Deadline): Promise<ApiResponse> {
    const limiter = apiRequest.isWrite ? this.#writes : this.#reads;
    await limiter.acquire(deadline);
    const ended = new AbortController();
    try {
      if (apiRequest.isWrite) await pollSockets();
      const endpoint = await deadline.waitFor(this.#findEndpoint(), "the files of the data directory");
      const isUnlimited = apiRequest.isLong && deadline.isDefault;
      const timeoutMs = isUnlimited ? MAX_TIMEOUT_MS : deadline.getRemainingMs();
      const query = { ...apiRequest.query, ...(!isUnlimited && { timeout: `${timeoutMs}ms` }) };
      const signal = isUnlimited ? this.#monitorPeer(endpoint, ended.signal, deadline.signal) : deadline.signal;
      try {
        const response = await this.#open(endpoint, { ...apiRequest, query }, timeoutMs + RESPONSE_MARGIN_MS, signal);
        return { headers: response.headers, body: await buffer(response) };
      } catch (error) {
        throw signal?.aborted && !(error instanceof PollenError) ? signal.reason : error;
      }
    } catch (error) {
      throw convertError(error, apiRequest, deadline.signal);
    } finally {
      ended.abort();
      limiter.release();
    }
  }

  /** Returns the JSON body of a successful response. */
  async callJson<Body>(apiRequest: ApiRequest, deadline: Deadline): Promise<Body> {
    return JSON.parse((await this.call(apiRequest, deadline)).body.toString());
  }

  /** Yields the JSON data of each server-sent event. */
  async *streamEvents<Data>(apiRequest: ApiRequest, signal?: AbortSignal): AsyncGenerator<Data> {
    try {
      let pending = "";
      const response = await this.#open(await this.#findEndpoint(), apiRequest, MAX_STREAM_SILENCE_MS, signal);
      for await (const chunk of response.setEncoding("utf8")) {
        const lines = (pending + chunk).split("\n");
        pending = lines.pop() ?? "";
        for (const line of lines) if (line.startsWith("data:")) yield JSON.parse(line.slice("data:".length));
      }
    } catch (error) {
      throw convertError(error, apiRequest, signal);
    }
  }

  /** Returns a signal that follows signal until ended aborts, and that also aborts if the peer stops answering. */
  #monitorPeer(endpoint: Endpoint, ended: AbortSignal, signal?: AbortSignal): AbortSignal {
    const controller = new AbortController();
    const abort = () => controller.abort(signal?.reason);
    signal?.addEventListener("abort", abort);
    const probePeer = async () => {
      for (;;) {
        await sleep(PROBE_INTERVAL_MS, undefined, { signal: ended });
        await buffer(await this.#open(endpoint, { method: "GET", path: "/v1/status" }, PROBE_INTERVAL_MS, ended));
      }
    };
    if (signal?.aborted) abort();
    probePeer().catch((error) => {
      signal?.removeEventListener("abort", abort);
      if (!ended.aborted) controller.abort(new Error(`a request for its status has failed: ${error}`));
    });
    return controller.signal;
  }

  /** Reads the data directory for each request, because a restart of the peer can change its port or token. */
  async #findEndpoint(): Promise<Endpoint> {
    if (!("dataDirectory" in this.#location)) return this.#location;
    return (this.#endpointRead ??= readEndpoint(this.#location.dataDirectory).finally(() => (this.#endpointRead = undefined)));
  }

  async #open(endpoint: Endpoint, apiRequest: ApiRequest, timeout: number, signal?: AbortSignal): Promise<IncomingMessage> {
    const { url, token } = endpoint;
    const { method, path, query, headers, body, owner } = apiRequest;
    const options: VerifiedRequestOptions = {
      method,
      path: [path, encodeQuery(query)].filter(Boolean).join("?"),
      headers: {
        ...headers,
        authorization: `Bearer ${token}`,
        "pollen-network": this.networkId ?? "",
        "pollen-owner": owner ?? "",
      },
      signal,
      timeout,
      agent: this.#agent,
      proof: { url, token, isDirect: "dataDirectory" in this.#location, timeoutMs: timeout, signal },
    };
    let timer: NodeJS.Timeout | undefined;
    let response: IncomingMessage | undefined = undefined;
    response = await new Promise<IncomingMessage | undefined>((resolve, reject) => {
      const outgoing = request(url, options, resolve).on("error", (error: NodeJS.ErrnoException) => {
        // The peer may have closed an idle connection just before its reuse. Each further attempt takes another one.
        const isStale = outgoing.reusedSocket && (error.code === "ECONNRESET" || error.code === "EPIPE");
        if (isStale && !apiRequest.isWrite) resolve(undefined);
        else reject(error);
      });
      const fail = () => (response ?? outgoing).destroy(new SilenceError(`no data from ${url} for ${timeout} ms`));
      // The socket's own timeout starts only after the proof.
      timer = setTimeout(fail, timeout);
      outgoing.on("timeout", fail).end(body);
    }).finally(() => clearTimeout(timer));
    if (!response) return this.#open(endpoint, apiRequest, timeout, signal);
    if (response.statusCode === 200) return response;
    const problem = JSON.parse((await buffer(response)).toString());
    throw new PollenError(problem.code, problem.detail, { outcomeUnknown: problem.outcome_unknown, cause: problem });
  }
}

/** Waits for a whole turn of the event loop. If that was blocked, it then knows which connections the peer has closed. */
async function pollSockets(): Promise<void> {
  await setImmediate();
  await setImmediate();
}

async function readEndpoint(dataDirectory: string): Promise<Endpoint> {
  try {
    const [url, token] = await Promise.all(["api-url", "api-token"].map((name) => readLine(join(dataDirectory, name))));
    return { url, token };
  } catch (error) {
    throw new PollenError("connection", `no peer has started in ${dataDirectory}: ${error}`, { cause: error });
  }
}

function convertError(error: unknown, { isWrite }: ApiRequest, signal?: AbortSignal): unknown {
  if (signal?.aborted) return signal.reason;
  if (error instanceof PollenError) return error;
  // The agent reports a failure to connect itself, so the request may have been sent.
  return new PollenError("connection", `the peer does not answer: ${error}`, { cause: error, outcomeUnknown: isWrite });
}

import { type IncomingMessage, request } from "node:http";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";

import type { Deadline } from "./deadline.js";
import { PollenError } from "./error.js";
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
  query?: Record<string, string>;
  body?: Uint8Array | string;
}

export interface ApiResponse {
  headers: IncomingMessage["headers"];
  body: Buffer;
}

/** The time beyond the deadline in which the peer may report its own, more specific timeout. */
const RESPONSE_MARGIN_MS = 1000;
/** The silence after which an event stream counts as broken. It has a comment every 15 s. */
const MAX_STREAM_SILENCE_MS = 30_000;

/** Sends requests to one peer. It uses node:http, because fetch would rewrite the names "." and "..". */
export class Connection {
  readonly #location: PeerLocation;
  #endpointRead?: Promise<Endpoint>;

  constructor(location: PeerLocation) {
    this.#location = location;
  }

  /** Returns a successful response. */
  async call(apiRequest: ApiRequest, deadline: Deadline): Promise<ApiResponse> {
    const timeoutMs = deadline.getRemainingMs();
    try {
      const query = { ...apiRequest.query, timeout: `${timeoutMs}ms` };
      const response = await this.#open({ ...apiRequest, query }, timeoutMs + RESPONSE_MARGIN_MS, deadline.signal);
      return { headers: response.headers, body: await buffer(response) };
    } catch (error) {
      throw convertError(error, apiRequest, deadline.signal);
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
      for await (const chunk of (await this.#open(apiRequest, MAX_STREAM_SILENCE_MS, signal)).setEncoding("utf8")) {
        const lines = (pending + chunk).split("\n");
        pending = lines.pop() ?? "";
        for (const line of lines) if (line.startsWith("data:")) yield JSON.parse(line.slice("data:".length));
      }
    } catch (error) {
      throw convertError(error, apiRequest, signal);
    }
  }

  /** Reads the data directory for each request, because a restart of the peer can change its port or token. */
  async #findEndpoint(): Promise<Endpoint> {
    if (!("dataDirectory" in this.#location)) return this.#location;
    return (this.#endpointRead ??= readEndpoint(this.#location.dataDirectory).finally(() => (this.#endpointRead = undefined)));
  }

  async #open({ method, path, query, body }: ApiRequest, timeout: number, signal?: AbortSignal): Promise<IncomingMessage> {
    const { url, token } = await this.#findEndpoint();
    const headers = { authorization: `Bearer ${token}` };
    const options = { method, path: `${path}?${new URLSearchParams(query)}`, headers, signal, timeout };
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      const outgoing = request(url, options, resolve).on("error", reject);
      outgoing.on("timeout", () => outgoing.destroy(new Error(`no data from ${url} for ${timeout} ms`))).end(body);
    });
    if (response.statusCode === 200) return response;
    const problem = JSON.parse((await buffer(response)).toString());
    throw new PollenError(problem.code, problem.detail, { outcomeUnknown: problem.outcome_unknown });
  }
}

async function readEndpoint(dataDirectory: string): Promise<Endpoint> {
  try {
    const [url, token] = await Promise.all(["api-url", "api-token"].map((name) => readLine(join(dataDirectory, name))));
    return { url, token };
  } catch (error) {
    throw new PollenError("connection", `no peer has started in ${dataDirectory}: ${error}`, { cause: error });
  }
}

function convertError(error: unknown, { query }: ApiRequest, signal?: AbortSignal): unknown {
  if (signal?.aborted) return signal.reason;
  if (error instanceof PollenError) return error;
  const isWrite = query?.wait !== undefined;
  const outcomeUnknown = isWrite && (error as NodeJS.ErrnoException).code !== "ECONNREFUSED";
  return new PollenError("connection", `the peer does not answer: ${error}`, { cause: error, outcomeUnknown });
}

import { type IncomingMessage, request } from "node:http";
import { buffer } from "node:stream/consumers";

import { PollenError } from "./error.js";

export interface RequestOptions {
  /** Cancels the operation, which then rejects with the signal's reason. */
  signal?: AbortSignal;
  /** The time after which the operation is unavailable. The default is 10,000. */
  timeoutMs?: number;
}

export interface ApiRequest extends RequestOptions {
  method: "GET" | "PUT" | "POST" | "DELETE";
  /** Percent-encoded already. */
  path: string;
  query?: Record<string, string>;
  body?: Uint8Array | string;
}

const DEFAULT_TIMEOUT_MS = 10_000;
/** The silence, beyond the operation's timeout, after which the peer counts as gone. Event streams have a comment every 15 s. */
const MAX_SILENCE_MS = 20_000;

/** Sends requests to one peer. It uses node:http, because fetch would rewrite the names "." and "..". */
export class Connection {
  readonly #url: string;
  readonly #token: string;

  constructor(url: string, token: string) {
    this.#url = url;
    this.#token = token;
  }

  /** Returns the headers and the body of a successful response. */
  async call(apiRequest: ApiRequest): Promise<{ headers: IncomingMessage["headers"]; body: Buffer }> {
    try {
      const response = await this.#open(apiRequest);
      return { headers: response.headers, body: await buffer(response) };
    } catch (error) {
      throw this.#convertError(error, apiRequest);
    }
  }

  /** Returns the JSON body of a successful response. */
  async callJson<Body>(apiRequest: ApiRequest): Promise<Body> {
    return JSON.parse((await this.call(apiRequest)).body.toString());
  }

  /** Yields the JSON data of each server-sent event. */
  async *streamEvents<Data>(apiRequest: ApiRequest): AsyncGenerator<Data> {
    try {
      let pending = "";
      for await (const chunk of (await this.#open(apiRequest)).setEncoding("utf8")) {
        const lines = (pending + chunk).split("\n");
        pending = lines.pop() ?? "";
        for (const line of lines) if (line.startsWith("data:")) yield JSON.parse(line.slice("data:".length));
      }
    } catch (error) {
      throw this.#convertError(error, apiRequest);
    }
  }

  async #open({ method, path, query, body, signal, timeoutMs }: ApiRequest): Promise<IncomingMessage> {
    const parameters = new URLSearchParams(query);
    if (timeoutMs !== undefined) parameters.set("timeout", `${timeoutMs}ms`);
    const timeout = Math.max(timeoutMs ?? DEFAULT_TIMEOUT_MS, 0) + MAX_SILENCE_MS;
    const options = {
      method,
      path: `${path}?${parameters}`,
      headers: { authorization: `Bearer ${this.#token}` },
      signal,
      timeout,
    };
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      const outgoing = request(this.#url, options, resolve).on("error", reject);
      outgoing.on("timeout", () => outgoing.destroy(new Error(`no data for ${timeout} ms`))).end(body);
    });
    if (response.statusCode === 200) return response;
    const problem = JSON.parse((await buffer(response)).toString());
    throw new PollenError(problem.code, problem.detail);
  }

  #convertError(error: unknown, { signal }: RequestOptions): unknown {
    if (signal?.aborted) return signal.reason;
    if (error instanceof PollenError) return error;
    return new PollenError("connection", `the peer at ${this.#url} does not answer: ${error}`, { cause: error });
  }
}

import { createHmac, randomUUID } from "node:crypto";
import { Agent, type ClientRequestArgs } from "node:http";
import { type Socket, connect } from "node:net";
import type { Duplex } from "node:stream";

import { PollenError } from "./error.js";

const MAX_RESPONSE_SIZE = 16 << 10;
/** Below the peer's limit of 2 minutes. */
const IDLE_TIMEOUT_MS = 5000;

export interface ProofOptions {
  url: string;
  token: string;
  /** Whether url is the peer's own, and not that of a tunnel. */
  isDirect: boolean;
  timeoutMs: number;
  signal?: AbortSignal;
}

export type VerifiedRequestOptions = ClientRequestArgs & { proof: ProofOptions };

/** Uses a connection only after its server has proven that it knows the token. Another program may have a stopped peer's port. */
export class VerifyingAgent extends Agent {
  constructor() {
    super({ keepAlive: true, timeout: IDLE_TIMEOUT_MS });
  }

  createConnection({ host, port, proof }: VerifiedRequestOptions, onDone: (error: Error | null, socket: Duplex) => void) {
    const socket = connect({ host: host ?? undefined, port: Number(port), noDelay: true });
    verifyServer(socket, proof).then(
      () => onDone(null, socket),
      (error) => onDone(error, socket.destroy()),
    );
    return undefined;
  }
}

/** docs/interfaces.md defines the exchange. */
async function verifyServer(socket: Socket, options: ProofOptions): Promise<void> {
  const { url, token, isDirect } = options;
  const challenge = randomUUID();
  socket.write(`HEAD / HTTP/1.1\r\nHost: ${new URL(url).host}\r\nPollen-Challenge: ${challenge}\r\n\r\n`);
  const [, port, mac] = /^pollen-proof: (\d+) (\w+)\r$/im.exec(await readResponse(socket, options)) ?? [];
  const isValid = mac === createHmac("sha256", token).update(`pollen api proof v1 ${port} ${challenge}`).digest("hex");
  if (mac && !isValid && !isDirect) throw new PollenError("unauthorized", `the peer at ${url} has another token`);
  if (!isValid || (isDirect && Number(port) !== socket.remotePort)) {
    throw new PollenError("connection", `${url} does not prove that it knows the token: it is another program, or an older peer`);
  }
}

function readResponse(socket: Socket, { url, timeoutMs, signal }: ProofOptions): Promise<string> {
  return new Promise((resolve, reject) => {
    let response = "";
    const fail = (cause: unknown) => {
      removeListeners();
      reject(new PollenError("connection", `the peer at ${url} does not answer: ${cause}`, { cause }));
    };
    const abort = () => fail(signal?.reason);
    const close = () => fail(new Error("the connection was closed"));
    const receive = (data: Buffer) => {
      response += data.toString("latin1");
      if (!response.includes("\r\n\r\n") && response.length < MAX_RESPONSE_SIZE) return;
      removeListeners();
      resolve(response);
    };
    const timer = setTimeout(() => fail(new Error(`no data for ${timeoutMs} ms`)), timeoutMs);
    const removeListeners = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
      socket.off("data", receive).off("close", close).off("error", fail);
    };
    signal?.addEventListener("abort", abort);
    socket.on("data", receive).on("close", close).on("error", fail);
    if (signal?.aborted) abort();
  });
}

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { PollenClient } from "./client.js";
import { Deadline, type RequestOptions } from "./deadline.js";
import { PollenError } from "./error.js";

const POLL_INTERVAL_MS = 50;
/** The time that the peer of an earlier run gets to release the data directory. */
const LOCK_TIMEOUT_MS = 3000;
/** The end of the peer's log that an error quotes, in characters. */
const MAX_LOG_LENGTH = 2000;

export interface SpawnOptions extends RequestOptions {
  /** The path of network.toml. */
  network: string;
  dataDirectory: string;
  /** The path of the program. The default is "pollen" on PATH. */
  program?: string;
  /** Further flags of `pollen peer`. */
  flags?: string[];
}

export interface SpawnedPeer {
  client: PollenClient;
  /** Resolves once the peer has exited. */
  stop(): Promise<void>;
}

/** Starts `pollen peer` and connects to it. The peer exits with this process, however that ends, and does not keep it running. */
export async function spawnPeer(options: SpawnOptions): Promise<SpawnedPeer> {
  options = { ...options, flags: options.flags?.slice() };
  const deadline = new Deadline(options);
  for (const startMs = performance.now(); ; await sleep(POLL_INTERVAL_MS)) {
    try {
      return await startPeer(options, deadline);
    } catch (error) {
      if (!String(error).includes("in use by another daemon") || performance.now() - startMs > LOCK_TIMEOUT_MS) throw error;
    }
  }
}

async function startPeer(options: SpawnOptions, deadline: Deadline): Promise<SpawnedPeer> {
  const { network, dataDirectory, program = "pollen", flags = [] } = options;
  const ownFlags = [
    "--network",
    network,
    "--data-dir",
    dataDirectory,
    "--exit-with-parent",
    "--log-level=info",
    "--log-format=json",
  ];
  // Ctrl-C must not reach the peer, which the application may still need. On Windows, it has a hidden console of its own.
  const detached = process.platform !== "win32";
  const child = spawn(program, ["peer", ...flags, ...ownFlags], {
    stdio: ["pipe", "ignore", "pipe"],
    windowsHide: true,
    detached,
  });
  let [log, hasStarted, hasExited] = ["", false, false];
  child.stderr.setEncoding("utf8").on("data", (text: string) => {
    hasStarted ||= (log + text).includes('"msg":"started"');
    log = (log + text).slice(-MAX_LOG_LENGTH);
  });
  const exit = once(child, "close")
    .catch((error) => (log += String(error)))
    .finally(() => (hasExited = true));
  const stop = async () => {
    setReferenced(child, true);
    child.stdin.end();
    await exit;
  };
  child.stdin.on("error", () => {}); // The peer may have exited already.
  try {
    // The files in the directory may be those of another peer, so only the log shows that this one has started.
    while (!hasStarted) {
      if (hasExited) throw new PollenError("connection", `the peer has exited: ${log}`);
      await deadline.waitFor(sleep(POLL_INTERVAL_MS), "the start of the peer");
    }
    const client = await PollenClient.connect({ dataDirectory });
    setReferenced(child, false);
    return { client, stop };
  } catch (error) {
    await stop();
    throw error;
  }
}

/** Sets whether child and its pipes keep this process running. */
function setReferenced(child: ChildProcess, isReferenced: boolean): void {
  for (const handle of [child, child.stdin, child.stderr] as Partial<Pick<ChildProcess, "ref" | "unref">>[]) {
    handle[isReferenced ? "ref" : "unref"]?.();
  }
}

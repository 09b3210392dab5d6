import { hasCode } from "./error.js";

/** The limits on the chunks of one transfer that are in progress. */
const [MIN_WINDOW, MAX_WINDOW] = [2, 32];

/**
 * Runs transfer concurrently for each input, and yields the results in order. It repeats an attempt that is unavailable if
 * another one has succeeded meanwhile. The window shrinks if a chunk takes maxQueueDelayMs longer than the fastest one.
 */
export async function* transferChunks<Input, Output>(
  inputs: Input[],
  transfer: (input: Input) => Promise<Output>,
  maxQueueDelayMs: number,
): AsyncGenerator<Output, void> {
  const [waiting, running, outputs] = [[...inputs.keys()], new Set<Promise<void>>(), new Map<number, Output>()];
  const errors: unknown[] = [];
  let [window, finishedCount, minDurationMs] = [MIN_WINDOW, 0, Infinity];
  const transferChunk = async (index: number) => {
    const [startMs, previousCount] = [performance.now(), finishedCount];
    try {
      outputs.set(index, await transfer(inputs[index]));
    } catch (error) {
      if (hasCode(error, "unavailable") && finishedCount > previousCount) waiting.unshift(index);
      else errors.push(error);
      window = MIN_WINDOW;
      return;
    }
    const durationMs = performance.now() - startMs;
    finishedCount++;
    minDurationMs = Math.min(minDurationMs, durationMs);
    window = Math.min(Math.max(window + (durationMs < minDurationMs + maxQueueDelayMs ? 2 : -2), MIN_WINDOW), MAX_WINDOW);
  };
  for (const index of inputs.keys()) {
    while (!outputs.has(index)) {
      if (errors.length > 0) throw errors[0];
      for (const next of waiting.splice(0, Math.max(window - running.size, 0))) {
        const attempt: Promise<void> = transferChunk(next).then(() => void running.delete(attempt));
        running.add(attempt);
      }
      if (running.size > 0) await Promise.race(running);
    }
    yield outputs.get(index) as Output;
    outputs.delete(index);
  }
}

import type { Deadline } from "./deadline.js";

/** Lets a limited number of requests run, and the others wait in the order of their calls. */
export class Limiter {
  readonly #waiting = new Set<() => void>();
  #freeCount: number;

  constructor(limit: number) {
    this.#freeCount = limit;
  }

  /** Waits for a turn, which the caller must release. A request that times out here was never sent. */
  async acquire(deadline: Deadline): Promise<void> {
    if (this.#freeCount > 0) return void this.#freeCount--;
    await new Promise<void>((resolve, reject) => {
      const start = () => {
        stopWaiting();
        // The agent frees a socket only after the end of its response.
        setImmediate(resolve);
      };
      this.#waiting.add(start);
      const stopWaiting = deadline.onEnd("a connection to the peer", (error) => {
        this.#waiting.delete(start);
        reject(error);
      });
    });
  }

  release(): void {
    const [start] = this.#waiting;
    if (!start) return void this.#freeCount++;
    this.#waiting.delete(start);
    start();
  }
}

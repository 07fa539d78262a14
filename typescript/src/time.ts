/** Waiting. Every moment in this package is a `now()`. */

import { microseconds } from "./values.js";

/** How long one gateway may stay silent before the next is tried. */
export const ATTEMPT_MS = 5_000;

/** Browsers round their clocks, by up to this much. */
const CLOCK_GRAIN_MS = 100;

let sleptMs = 0;
let wallLeadMs = Infinity;

/**
 * Milliseconds that never go back, and that count the machine's sleep, as `performance.now()` may
 * not. A wall clock that is set ahead looks the same, and only ends waits early.
 */
export function now(): number {
  const [before, wall, after] = [performance.now(), Date.now(), performance.now()];
  const gainedMs = wall - after - wallLeadMs;
  if (gainedMs > 2 * CLOCK_GRAIN_MS) sleptMs += gainedMs;
  wallLeadMs = wall - before;
  return after + sleptMs;
}

/** How much of `now()` only the wall clock vouches for. */
export function slept(): number {
  now();
  return sleptMs;
}

export function milliseconds(duration: string): number {
  return Number(microseconds(duration)) / 1_000;
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, Math.max(ms, 0)));
}

/** Grows from 10 ms to a second, with jitter so that clients do not retry in step. */
export function backoffMs(failures: number): number {
  return Math.min(10 * 2 ** failures, 1_000) * (0.5 + Math.random() / 2);
}

/** Shares each key's read among its callers, until `keptMs` after it has succeeded. */
export class SharedReads<Key, Value> {
  readonly #reads = new Map<Key, { value: Promise<Value>; expires: number }>();

  constructor(
    private readonly keptMs: number,
    private readonly read: (key: Key) => Promise<Value>,
  ) {}

  get(key: Key): Promise<Value> {
    const known = this.#reads.get(key);
    if (known && now() < known.expires) return known.value;
    const read = { value: this.read(key), expires: Infinity };
    this.#reads.set(key, read);
    read.value.then(
      () => (read.expires = now() + this.keptMs),
      () => (read.expires = 0),
    );
    return read.value;
  }

  forget(key: Key): void {
    this.#reads.delete(key);
  }
}

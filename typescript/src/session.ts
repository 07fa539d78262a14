/**
 * Counts a client's trades in their request ids, and bars those that were shed.
 *
 * No order runs after a cancel with a higher count. A barrier is a cancel of no order, counted just
 * past the shed ones. One is under way at a time, for all that wait.
 */

import type { Gateways } from "./gateways.js";
import type { SecretKey } from "./keys.js";
import type { Action, Command } from "./schema.js";
import { now, sleep } from "./time.js";
import { randomHex } from "./values.js";

/** An order waits no longer for its barrier, and is final at its deadline instead. */
const BARRIER_MS_MAX = 1_500;
/** How often a barrier looks whether the orders before it have been answered. */
const LOOK_MS = 10;

export function newRequest(count?: bigint): string {
  return (count?.toString(16).padStart(16, "0") ?? randomHex(8)) + randomHex(8);
}

export class Session {
  /** The counts of the orders that have no answer and have not been given up. No barrier passes them. */
  readonly sending = new Set<bigint>();
  #calls = BigInt(`0x${randomHex(8)}`) / 2n;
  #wanted = 0n;
  #sent = 0n;
  #turn = Promise.resolve();

  constructor(private readonly gateways: Gateways) {}

  countCall(): bigint {
    return ++this.#calls;
  }

  /** Only a replica's list says whether that came about. */
  bar(order: Command, count: bigint, key: SecretKey): Promise<void> {
    if (count >= this.#wanted) this.#wanted = count + 1n;
    const givesUp = now() + BARRIER_MS_MAX;
    const send = () => (this.#sent > count ? undefined : this.#send(order, key, givesUp));
    return (this.#turn = this.#turn.then(send).catch(() => {}));
  }

  async #send(order: Command, key: SecretKey, givesUp: number): Promise<void> {
    const count = this.#wanted;
    while (now() < givesUp && [...this.sending].some((it) => it < count)) await sleep(LOOK_MS);
    if (now() >= givesUp) return;
    const instructions = [{ type: "cancel", order: { id: 0 } }];
    const action = { ...order.action, instructions } as Action;
    const body = await key.sign({ ...order, request: newRequest(count), action });
    this.#sent = count;
    await this.gateways.only(this.gateways.current, givesUp - now()).POST("/v1/commands", { body });
  }
}

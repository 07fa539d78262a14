/** Each ledger's clock, from which deadlines are set. It need not agree with this machine's. */

import { FalseAnswer } from "./errors.js";
import { type Gateways, body } from "./gateways.js";
import type { Reads } from "./reads.js";
import type { LedgerId, Stamp } from "./schema.js";
import { SharedReads, now, sleep, slept } from "./time.js";

const KEPT_MS = 5_000;

interface Reading {
  /** The ledger's clock in milliseconds, less `now()`. */
  offsetMs: number;
  /** `slept()` when it was asked for. After a sleep the offset is not known. */
  sleptMs: number;
}

export class Clocks {
  readonly #readings = new SharedReads(KEPT_MS, (ledger: LedgerId) => this.#read(ledger));

  constructor(
    private readonly gateways: Gateways,
    private readonly reads: Reads,
    private readonly skewMaxMs: number,
  ) {}

  async stampAt(ledger: LedgerId, moment: number): Promise<Stamp> {
    const { offsetMs, sleptMs } = await this.#readings.get(ledger);
    if (sleptMs === slept()) return Math.round((offsetMs + moment) * 1_000);
    this.forget(ledger);
    // The other calls that have this reading forget it first, so that all share the next.
    await sleep(0);
    return this.stampAt(ledger, moment);
  }

  forget(ledger: LedgerId): void {
    this.#readings.forget(ledger);
  }

  /** With a late deadline, a gateway could hold a command until a time that suits it. */
  async #read(ledger: LedgerId): Promise<Reading> {
    const params = { path: { ledger: String(ledger) } };
    const sleptMs = slept();
    const clock = await body(this.gateways.api.GET("/v1/ledgers/{ledger}/clock", { params }));
    const reading = { offsetMs: clock.now / 1_000 - now(), sleptMs };
    const aheadMs = clock.now / 1_000 - Date.now();
    if (aheadMs <= this.skewMaxMs) return reading;
    const signed = await this.reads.signed(ledger, { type: "versions" }).catch(() => null);
    if (signed && (clock.now - signed.at.stamp) / 1_000 <= this.skewMaxMs) return reading;
    throw new FalseAnswer(
      `the gateway says that the clock of ledger ${ledger} is ${Math.round(aheadMs / 1_000)} s ` +
        "ahead of this machine's, and no replica confirms it",
    );
  }
}

/** Each ledger's clock, from which deadlines are set. It need not agree with this machine's. */

import { FalseAnswer } from "./errors.js";
import { type Gateways, body } from "./gateways.js";
import type { Outcomes } from "./outcomes.js";
import type { LedgerId, Stamp } from "./schema.js";
import { SharedReads } from "./time.js";

const KEPT_MS = 5_000;
const NO_COMMAND = {
  signer: "0".repeat(64),
  request: "0".repeat(32),
  deadline: 0,
  digest: "0".repeat(64),
};

export class Clocks {
  /** Each ledger's clock in milliseconds, less `performance.now()`. */
  readonly #offsets = new SharedReads(KEPT_MS, (ledger: LedgerId) => this.#read(ledger));

  constructor(
    private readonly gateways: Gateways,
    private readonly outcomes: Outcomes,
    private readonly skewMaxMs: number,
  ) {}

  async stampAt(ledger: LedgerId, moment: number): Promise<Stamp> {
    return Math.round(((await this.#offsets.get(ledger)) + moment) * 1_000);
  }

  forget(ledger: LedgerId): void {
    this.#offsets.forget(ledger);
  }

  /** With a late deadline, a gateway could hold a command until a time that suits it. */
  async #read(ledger: LedgerId): Promise<number> {
    const params = { path: { ledger: String(ledger) } };
    const { now } = await body(this.gateways.api.GET("/v1/ledgers/{ledger}/clock", { params }));
    const [offsetMs, aheadMs] = [now / 1_000 - performance.now(), now / 1_000 - Date.now()];
    if (aheadMs <= this.skewMaxMs) return offsetMs;
    for await (const { stamp } of this.outcomes.signed(ledger, NO_COMMAND)) {
      if ((now - stamp) / 1_000 <= this.skewMaxMs) return offsetMs;
    }
    throw new FalseAnswer(
      `the gateway says that the clock of ledger ${ledger} is ${Math.round(aheadMs / 1_000)} s ` +
        "ahead of this machine's, and no replica confirms it",
    );
  }
}

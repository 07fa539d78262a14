/**
 * Has each request id name its ledger's timeline: the blocks since the last restore.
 *
 * Such a command never runs after another restore, and is never called refused there. An old reading
 * is safe. It costs one unknown outcome after a restore, and is then read again.
 */

import { canBeSaved, mayCrossARestore } from "./actions.js";
import type { Reads } from "./reads.js";
import type { Action, LedgerId, Stamp } from "./schema.js";
import { SharedReads, now, sleep } from "./time.js";
import { toHex } from "./values.js";

/** The first version of the rules with saved ids, and the only one that goes by a restore's stamp. */
export const STAMP_VERSION = 6;
/** A restored ledger stays closed for longer. */
const KEPT_FOR_TRADES_MS = 50_000;
/** Other commands are rarer, and their unknown outcomes are more work to settle. */
const KEPT_MS = 2_000;
/** How long a command waits for an old reading's successor. An overloaded ledger may shed reads. */
const RENEWAL_MS = 500;
const SAVED = toHex(new TextEncoder().encode("saved:"));
const TERM = toHex(new TextEncoder().encode("term"));

export interface Timeline {
  version: number;
  term: number;
  /** Its stamp, if the version goes by that. */
  lastRestore?: Stamp;
}

/** The same id, with as much of the timeline as its version can check. */
export function naming(request: string, action: Action, timeline?: Timeline): string {
  if (!timeline) return request;
  const { version, term, lastRestore } = timeline;
  const ending = (mark: string, name: number) =>
    request.slice(0, 24 - mark.length) + mark + (name >>> 0).toString(16).padStart(8, "0");
  const knowsTerms = version > STAMP_VERSION;
  if (!canBeSaved(action)) return knowsTerms || term < 2 ** 32 - 1 ? ending(TERM, term) : request;
  if (knowsTerms) return ending(SAVED, term << 1);
  if (version < STAMP_VERSION) return request;
  return ending(SAVED, lastRestore === undefined ? 0 : lastRestore | 1);
}

export class Timelines {
  readonly #last = new Map<LedgerId, Timeline & { taken: number }>();
  readonly #renewals = new SharedReads(0, (ledger: LedgerId) => this.read(ledger));

  constructor(private readonly reads: Reads) {}

  /** What the id of a command for `action` should name, if anything. */
  async of(ledger: LedgerId, action: Action): Promise<Timeline | undefined> {
    if (mayCrossARestore(action)) return undefined;
    const last = this.#last.get(ledger);
    if (!last) return this.#renewals.get(ledger);
    const [ageMs, keptMs] = [now() - last.taken, canBeSaved(action) ? KEPT_MS : KEPT_FOR_TRADES_MS];
    if (ageMs < keptMs / 2) return last;
    const renewal = this.#renewals.get(ledger).catch(() => last);
    return ageMs < keptMs ? last : Promise.race([renewal, sleep(RENEWAL_MS).then(() => last)]);
  }

  /** An answer has suggested a restore. The reading still serves if the next one is slow. */
  doubt(ledger: LedgerId): void {
    const last = this.#last.get(ledger);
    if (last) last.taken = -Infinity;
  }

  /** Zero is as exact as a term, which release 0.5.0 would take for a restore's name. */
  async forSaving(ledger: LedgerId): Promise<Timeline & { stamp: Stamp }> {
    const timeline = await this.read(ledger);
    const isFirst = timeline.version > STAMP_VERSION && !(await this.#lastRestore(ledger));
    return isFirst ? { ...timeline, version: STAMP_VERSION } : timeline;
  }

  async #lastRestore(ledger: LedgerId): Promise<Stamp | undefined> {
    return (await this.reads.query(ledger, { type: "ledger" })).value.restores.at(-1)?.stamp;
  }

  /** With the stamp of the block that it was read at. */
  async read(ledger: LedgerId): Promise<Timeline & { stamp: Stamp }> {
    const { at, value } = await this.reads.query(ledger, { type: "versions" });
    const timeline: Timeline = { version: value.active, term: at.term };
    const last = this.#last.get(ledger);
    // A restore changes the term.
    if (last && last.version === timeline.version && last.term === timeline.term) {
      timeline.lastRestore = last.lastRestore;
    } else if (timeline.version === STAMP_VERSION) {
      timeline.lastRestore = await this.#lastRestore(ledger);
    }
    this.#last.set(ledger, { ...timeline, taken: now() });
    return { ...timeline, stamp: at.stamp };
  }
}

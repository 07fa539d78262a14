/** What names mean: by the deployment file, and by the ledgers for what the file lacks. */

import { FalseAnswer, Refused } from "./errors.js";
import { type Reads, VENUE } from "./reads.js";
import type { Action, AssetName, LedgerId, Listings } from "./schema.js";
import { SharedReads } from "./time.js";

/** How long an id from after the founding is believed. A restore and a new listing take longer. */
const KEPT_MS = 1_000;
/** Only a restore changes what an id names, and it skips a thousand times as many terms as this. */
const ELECTIONS_MAX = 1_000;

type Kind = "market" | "asset";
/** A market's `ledger` is the venue. */
type Names = Record<Kind, AssetName[]>;

export class Directory {
  readonly #names: Names;
  readonly #current = new SharedReads(KEPT_MS, (ledger: LedgerId) => this.#readNames(ledger));
  #listed?: { names: Names; term: number };

  constructor(private readonly reads: Reads) {
    const { market = [], asset = [], later = {} } = reads.deployment;
    this.#names = {
      market: [...market, ...(later.market ?? [])].map((it) => ({ ...it, ledger: VENUE })),
      asset: [...asset, ...(later.asset ?? [])],
    };
  }

  find(kind: Kind, wanted: string | number): AssetName {
    const name = String(wanted).toLowerCase();
    const found = this.#names[kind].find((it) =>
      typeof wanted === "number" ? it.id === wanted : it.name.toLowerCase() === name,
    );
    if (found) return found;
    throw invalid(
      `there is no ${kind} "${wanted}"; if it was listed lately, call \`listings\` first`,
    );
  }

  /** Adds new names. Throws if a name or an id now means something else. */
  learn(listings: Listings): void {
    const listed = namesIn(listings);
    for (const kind of ["market", "asset"] as const) {
      const byId = new Map(this.#names[kind].map((it) => [it.id, it]));
      const byName = new Map(this.#names[kind].map((it) => [it.name.toLowerCase(), it]));
      for (const it of listed[kind]) {
        const known = byId.get(it.id) ?? byName.get(it.name.toLowerCase());
        if (!known) this.#names[kind].push(it);
        if (known && (known.id !== it.id || known.name !== it.name || known.ledger !== it.ledger)) {
          throw new FalseAnswer(
            `the gateway lists ${it.name} as ${kind} ${it.id}, but ${known.name} was ${known.id}`,
          );
        }
      }
    }
  }

  /** Refuses an id that has no known name, or that a restore has given to another. */
  async check(ledger: LedgerId, action: Action): Promise<void> {
    for (const [kind, id] of listedIds(action)) {
      if (this.reads.deployment[kind]?.[id]?.id === id) continue;
      const { name } = this.find(kind, id);
      if (ledger === VENUE && this.#listed?.names[kind].every((it) => it.id !== id)) {
        // It may have been listed since, which no term shows.
        this.#listed = undefined;
        this.#current.forget(VENUE);
      }
      const now = (await this.#current.get(ledger))[kind].find((it) => it.id === id);
      if (now?.name !== name) throw invalid(`${kind} ${id} is no longer ${name}; connect again`);
    }
  }

  async #readNames(ledger: LedgerId): Promise<Names> {
    if (ledger === VENUE) return this.#venueNames();
    const { value } = await this.reads.query(ledger, { type: "supply" });
    return { market: [], asset: value.map((it) => it.asset) };
  }

  /** The listings are long, so they are read again only if a small read's term shows a restore. */
  async #venueNames(): Promise<Names> {
    const listed = this.#listed;
    if (listed) {
      const { at } = await this.reads.query(VENUE, { type: "margin", account: "0".repeat(64) });
      const elections = at.term - listed.term;
      if (elections >= 0 && elections < ELECTIONS_MAX) return listed.names;
    }
    const { at, value } = await this.reads.query(VENUE, { type: "listings" });
    this.#listed = { names: namesIn(value), term: at.term };
    return this.#listed.names;
  }
}

export function invalid(cause: string): Refused {
  return new Refused({ code: "invalid", cause, message: cause });
}

function namesIn({ markets, assets }: Listings): Names {
  return {
    market: markets.map(({ market: { id, name } }) => ({ id, name, ledger: VENUE })),
    asset: assets.map((it) => it.asset),
  };
}

function* listedIds(value: unknown): Generator<[Kind, number]> {
  if (!value || typeof value !== "object") return;
  for (const [field, item] of Object.entries(value)) {
    if ((field === "market" || field === "asset") && typeof item === "number") yield [field, item];
    else yield* listedIds(item);
  }
}

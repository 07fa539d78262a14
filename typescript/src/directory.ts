/** What names mean: by the deployment file, and by the ledgers for what the file lacks. */

import { FalseAnswer, Refused } from "./errors.js";
import { type Reads, VENUE } from "./reads.js";
import type { Action, AssetName, LedgerId, Listings } from "./schema.js";
import { SharedReads } from "./time.js";

/** How long an id from after the founding is believed. A restore and a new listing take longer. */
const KEPT_MS = 1_000;

const KINDS = ["market", "asset"] as const;

type Kind = (typeof KINDS)[number];
/** By id, and by name in lower case. A market's `ledger` is the venue. */
type Names = Record<Kind, Map<number | string, AssetName>>;

export class Directory {
  readonly #names: Names;
  readonly #current = new SharedReads(KEPT_MS, (ledger: LedgerId) => this.#readNames(ledger));
  #listed?: { names: Names; term: number };

  constructor(private readonly reads: Reads) {
    const { market = [], asset = [], later = {} } = reads.deployment;
    this.#names = namesOf([...market, ...(later.market ?? [])], [...asset, ...(later.asset ?? [])]);
  }

  find(kind: Kind, wanted: string | number): AssetName {
    const found = this.#names[kind].get(typeof wanted === "string" ? wanted.toLowerCase() : wanted);
    if (found) return found;
    throw invalid(
      `there is no ${kind} "${wanted}"; if it was listed lately, call \`listings\` first`,
    );
  }

  /** Adds new names. Throws if a name or an id now means something else. */
  learn(listings: Listings): void {
    const listed = namesIn(listings);
    for (const kind of KINDS) {
      const names = this.#names[kind];
      for (const it of listed[kind].values()) {
        const known = names.get(it.id) ?? names.get(it.name.toLowerCase());
        if (!known) names.set(it.id, it).set(it.name.toLowerCase(), it);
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
    const ids = addListedIds(action, { market: new Set(), asset: new Set() });
    const all = KINDS.flatMap((kind) => [...ids[kind]].map((id) => [kind, id] as const));
    for (const [kind, id] of all) {
      if (this.reads.deployment[kind]?.[id]?.id === id) continue;
      const { name } = this.find(kind, id);
      if (ledger === VENUE && this.#listed?.names[kind].has(id) === false) {
        // It may have been listed since, which no term shows.
        this.#listed = undefined;
        this.#current.forget(VENUE);
      }
      const now = (await this.#current.get(ledger))[kind].get(id);
      if (now?.name !== name) throw invalid(`${kind} ${id} is no longer ${name}; connect again`);
    }
  }

  async #readNames(ledger: LedgerId): Promise<Names> {
    if (ledger === VENUE) return this.#venueNames();
    const { value } = await this.reads.query(ledger, { type: "supply" });
    return namesOf(
      [],
      value.map((it) => it.asset),
    );
  }

  /** The listings are long, and only a restore changes them. It changes a small read's term too. */
  async #venueNames(): Promise<Names> {
    const listed = this.#listed;
    if (listed) {
      const { at } = await this.reads.query(VENUE, { type: "margin", account: "0".repeat(64) });
      if (at.term === listed.term) return listed.names;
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
  return namesOf(
    markets.map((it) => it.market),
    assets.map((it) => it.asset),
  );
}

function namesOf(markets: { id: number; name: string }[], assets: AssetName[]): Names {
  const indexOf = (all: AssetName[]) =>
    new Map(
      all
        .toReversed()
        .flatMap((it) => [it.id, it.name.toLowerCase()].map((key) => [key, it] as const)),
    );
  const market = indexOf(markets.map(({ id, name }) => ({ id, name, ledger: VENUE })));
  return { market, asset: indexOf(assets) };
}

/** Adds the markets and assets that `value` names, at any depth. */
function addListedIds(value: object, ids: Record<Kind, Set<number>>): typeof ids {
  for (const field in value) {
    const item = (value as Record<string, unknown>)[field];
    if ((field === "market" || field === "asset") && typeof item === "number") ids[field].add(item);
    else if (item && typeof item === "object") addListedIds(item, ids);
  }
  return ids;
}

/** What names mean: by the deployment file, and by the gateway only if that is trusted. */

import { FalseAnswer, Refused } from "./errors.js";
import { fileWith, withListings } from "./fingerprints.js";
import { type Gateways, body } from "./gateways.js";
import type { Action, AssetName, Deployment, LedgerId, Listings } from "./schema.js";
import { SharedReads } from "./time.js";

export const VENUE = 0;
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

  private constructor(
    private readonly gateways: Gateways,
    readonly deployment: Deployment,
    readonly trustsGateway: boolean,
  ) {
    const { market = [], asset = [], later = {} } = deployment;
    this.#names = {
      market: [...market, ...(later.market ?? [])].map((it) => ({ ...it, ledger: VENUE })),
      asset: [...asset, ...(later.asset ?? [])],
    };
  }

  /** Fetches the deployment file, from a gateway whose copy has the `fingerprint` if one is given. */
  static async read(
    gateways: Gateways,
    fingerprint: string | undefined,
    trustsGateway: boolean,
  ): Promise<Directory> {
    const find = async (url: string, copy: Deployment) => {
      if (fingerprint === undefined) return copy;
      // The gateway's file may be from before the listings that the fingerprint covers.
      const listings = async () => (await body(gateways.only(url).GET("/v1/listings"))).value;
      return (
        (await fileWith(fingerprint, copy)) ??
        fileWith(fingerprint, withListings(copy, await listings()))
      );
    };
    const read = async (url: string) => {
      const copy = await body(gateways.only(url).GET("/v1/deployment"));
      const file = await find(url, copy).catch(() => undefined);
      if (file) return new Directory(gateways, file, trustsGateway);
      gateways.leave(url);
      throw new FalseAnswer(
        `no gateway has a deployment file with the fingerprint ${fingerprint}; ` +
          "if a replica has been replaced, ask the operators for the new one",
      );
    };
    return gateways.ask(read, (error) => error instanceof FalseAnswer);
  }

  find(kind: Kind, wanted: string | number): AssetName {
    const name = String(wanted).toLowerCase();
    const found = this.#names[kind].find((it) =>
      typeof wanted === "number" ? it.id === wanted : it.name.toLowerCase() === name,
    );
    if (found) return found;
    const advice = this.trustsGateway ? "call `listings` first" : "use the new file's fingerprint";
    throw invalid(`there is no ${kind} "${wanted}"; if it was listed lately, ${advice}`);
  }

  /** Throws if a name or an id now means something else. A trusted gateway may add names. */
  learn(listings: Listings): void {
    const listed = namesIn(listings);
    for (const kind of ["market", "asset"] as const) {
      const byId = new Map(this.#names[kind].map((it) => [it.id, it]));
      const byName = new Map(this.#names[kind].map((it) => [it.name.toLowerCase(), it]));
      for (const it of listed[kind]) {
        const known = byId.get(it.id) ?? byName.get(it.name.toLowerCase());
        if (!known && this.trustsGateway) this.#names[kind].push(it);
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
    if (!this.deployment.ledger[ledger]) throw invalid(`there is no ledger ${ledger}`);
    for (const [kind, id] of listedIds(action)) {
      if (this.deployment[kind]?.[id]?.id === id) continue;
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
    const { api } = this.gateways;
    if (ledger === VENUE) return this.#venueNames();
    const params = { path: { ledger: String(ledger) } };
    const supplies = await body(api.GET("/v1/ledgers/{ledger}/supply", { params }));
    return { market: [], asset: supplies.value.map((it) => it.asset) };
  }

  /** The listings are long, so they are read again only if a small read's term shows a restore. */
  async #venueNames(): Promise<Names> {
    const { api } = this.gateways;
    if (this.#listed) {
      const params = { path: { account: "0".repeat(64) } };
      const { at } = await body(api.GET("/v1/accounts/{account}/margin", { params }));
      const elections = at.term - this.#listed.term;
      if (elections >= 0 && elections < ELECTIONS_MAX) return this.#listed.names;
    }
    const { at, value } = await body(api.GET("/v1/listings"));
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

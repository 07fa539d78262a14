/**
 * Where an owner's collateral is, from each ledger's signed reads.
 *
 * A gateway's `/collateral` has the same form, but no replica can sign what joins two ledgers. They
 * share no clock, so what is in flight is exact only if the lien did not change during the reads.
 */

import { FalseAnswer, Refused, Unreachable, messageOf } from "./errors.js";
import { type Gateways, Incomplete } from "./gateways.js";
import { joinLiens, totals } from "./liens.js";
import { type Read, type Reads, ALL, VENUE } from "./reads.js";
import type * as api from "./schema.js";
import { backoffMs, now, sleep } from "./time.js";

/** The longest that one ledger may stay silent. */
const LEDGER_WAIT_MS = 3_000;
/** A ledger that is silent for this long is not waited for if it is retired and unheard. */
const GONE_MS = 750;
const LEDGER = { type: "ledger" } as const;
const LANES = { locked: 0, payout: 1 };

/** A ledger that is left out has neither an `at` nor an `error`. */
type Part<Type> = Partial<Read<Extract<api.Query, { type: Type }>>> & { error?: string };

interface Home {
  overview: Part<"ledger">;
  holdings: Part<"holdings_part">;
  locks: Part<"unacknowledged">;
  /** From the venue. */
  payouts: Part<"unacknowledged">;
}

export class Whereabouts {
  /** The names of the ledgers that the venue has added, when it last said. */
  #added: string[] = [];

  constructor(
    private readonly gateways: Gateways,
    private readonly reads: Reads,
  ) {}

  /** From the first gateway that hears every ledger, or else from the one that hears the most. */
  of(owner: api.Key): Promise<api.Whereabouts> {
    const ask = async (url: string): Promise<api.Whereabouts> => {
      const [{ deployment, founders }, inFile] = [this.reads, this.reads.deployment.ledger.length];
      const names = deployment.ledger.map((it) => it.name);
      names.push(...this.#added.slice(inFile - founders));
      const { found, added = this.#added } = await new Survey(this.reads, url, owner, names).run();
      this.#added = added;
      if (names.length < founders + added.length) return ask(url);
      const missing = found.ledgers.filter((it) => it.error).length;
      if (missing) throw new Incomplete(found, missing);
      return found;
    };
    return this.gateways.ask(ask, () => false);
  }
}

class Survey {
  constructor(
    private readonly reads: Reads,
    private readonly url: string,
    private readonly owner: api.Key,
    private readonly names: string[],
  ) {}

  async run(): Promise<{ found: api.Whereabouts; added?: string[] }> {
    const homes = await Promise.all(this.names.slice(1).map((_, at) => this.#askHome(at + 1)));
    // The venue comes second, so that a lock which its ledger no longer lists is in the claim.
    const [overview, account] = await this.#askVenue(homes.map((it) => it.payouts));
    // Without any one of a ledger's reads, what is in flight would be left out or counted twice.
    const ledgers = [
      [account, ...homes.map((it) => it.payouts)],
      ...homes.map((it) => [it.holdings, it.overview, it.locks]),
    ].map((reads, ledger) => ({
      ledger,
      name: this.names[ledger]!,
      at: reads[0]!.at ?? null,
      error: reads.find((it) => it.error)?.error ?? null,
    }));
    if (!ledgers.some((it) => it.at)) throw new Unreachable(account.error);
    const liens = homes.map((home, at) => this.#liens(at + 1, home, overview, account));
    const parts = {
      account: this.owner,
      margin: account.value?.margin ?? null,
      ledgers,
      free: homes.flatMap((it) => it.holdings.value?.balances ?? []),
      liens: (await Promise.all(liens)).flat(),
      payouts: homes
        .flatMap((it) => unapplied(it.payouts, linkTo(it.overview, VENUE), "payout"))
        .map(({ payout: id, asset, amount }) => ({ id, asset, amount })),
      keepers: homes.flatMap((it) => it.holdings.value?.keepers ?? []),
    };
    const added = overview.value?.added.map((it) => it.info.name);
    return { found: { ...parts, totals: totals(parts) }, added };
  }

  async #askHome(id: api.LedgerId): Promise<Home> {
    const { owner } = this;
    const parts = [
      this.#read(id, LEDGER),
      this.#read(id, { type: "holdings_part", owner, liens: { limit: ALL } }),
      this.#read(id, { type: "unacknowledged", peer: VENUE, owner }),
      this.#read(VENUE, { type: "unacknowledged", peer: id, owner }),
    ] as const;
    if (!(await within(GONE_MS, parts[0]))?.at) {
      const venue = await this.#read(VENUE, LEDGER);
      const link = linkTo(venue, id);
      if (link?.retired && !link.bound?.fresh)
        return { overview: {}, holdings: {}, locks: {}, payouts: { at: venue.at } };
    }
    const [overview, holdings, locks, payouts] = await Promise.all(parts);
    return { overview, holdings, locks, payouts };
  }

  /** Its links and the account. If it has just been silent, it is not waited for again. */
  async #askVenue(earlier: Home["payouts"][]): Promise<[Part<"ledger">, Part<"account_part">]> {
    const silence = { error: earlier[0]?.error };
    if (earlier.length && !earlier.some((it) => it.at)) return [silence, silence];
    const part = { type: "account_part", account: this.owner, claims: { limit: ALL } } as const;
    const readAccount = () => this.#read(VENUE, part);
    const [links, account] = await Promise.all([this.#read(VENUE, LEDGER), readAccount()]);
    // Without the links, an added ledger would be left out unnoticed.
    if (!links.at) return [links, { error: links.error }];
    // A lock that the link has applied and an older claim lacks would look like a release.
    return [
      links,
      account.at && account.at.number < links.at.number ? await readAccount() : account,
    ];
  }

  async #liens(
    ledger: api.LedgerId,
    home: Home,
    overview: Part<"ledger">,
    account: Part<"account_part">,
  ): Promise<api.LienWhereabouts[]> {
    const [link, back] = [linkTo(overview, ledger), linkTo(home.overview, VENUE)];
    const hasClaims = account.value?.claims.some((it) => it.lien.startsWith(`${ledger}-`));
    const overtime: Part<"overtime"> =
      hasClaims && !home.holdings.at
        ? await this.#read(VENUE, { type: "overtime", ledger }, 0)
        : {};
    return joinLiens({
      ledger,
      protocol: (overview.value ?? home.overview.value)?.protocol,
      height: home.holdings.at?.height,
      holdings: home.holdings.value,
      account: account.value,
      bound: link?.bound ?? undefined,
      locks: link && home.locks.at && unapplied(home.locks, link, "locked"),
      isFrozen:
        [link, back].some((it) => it?.frozen ?? it?.restating) ||
        !!(link && back && link.lane_epoch !== back.lane_epoch),
      overtime: overtime.value,
    });
  }

  /** A long answer may take its time, for as long as it keeps coming. */
  async #read<Asked extends api.Query>(
    ledger: api.LedgerId,
    query: Asked,
    patienceMs = LEDGER_WAIT_MS,
  ): Promise<
    (Read<Asked> & { error?: undefined }) | { at?: undefined; value?: undefined; error: string }
  > {
    for (let failures = 0, givesUp = now() + patienceMs; ; await sleep(backoffMs(failures++))) {
      try {
        const silenceMs = Math.max(givesUp - now(), GONE_MS);
        const answer = await this.reads.once(this.url, ledger, query, silenceMs);
        if ("error" in answer) throw new Refused(answer.error);
        return answer;
      } catch (error) {
        if (error instanceof Refused || error instanceof FalseAnswer || now() >= givesUp)
          return { error: `${this.names[ledger]} did not answer: ${messageOf(error)}` };
      }
    }
  }
}

function linkTo(overview: Part<"ledger">, peer: api.LedgerId): api.LinkView | undefined {
  return overview.value?.links.find((it) => it.peer === peer);
}

/** The messages of one kind that their receiver has not applied. If it is silent, all are. */
function unapplied<Kind extends keyof typeof LANES>(
  sent: Part<"unacknowledged">,
  receiver: api.LinkView | undefined,
  kind: Kind,
) {
  const applied = receiver?.inbound[LANES[kind]]?.size ?? 0;
  const ahead = (sent.value ?? []).filter((it) => it.position >= applied).map((it) => it.message);
  return ahead.filter((it): it is Extract<api.Message, { type: Kind }> => it.type === kind);
}

function within<T>(ms: number, work: Promise<T>): Promise<T | undefined> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, ms, undefined);
    void work.then(resolve).finally(() => clearTimeout(timer));
  });
}

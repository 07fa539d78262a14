/**
 * Which replicas' signatures count.
 *
 * A replaced machine keeps its key, and an old file lacks its successor. So a signer is believed only
 * while three of its ledger's replicas have lately named it.
 */

import { newQuestion, readBytes, signerOf } from "./answers.js";
import { Refused, Unreachable } from "./errors.js";
import { type Gateways, body } from "./gateways.js";
import { QUORUM, holders } from "./mandates.js";
import type { Deployment, Key, LedgerId, LedgerInfo, LedgerView, ReplicaInfo } from "./schema.js";
import { now } from "./time.js";

const BELIEVED_MS = 300_000;
/** A client that is in use asks again this early, so that no call waits for it. */
const RENEWED_MS = 240_000;

interface Holder {
  identity: Key;
  generation: number;
}

export class Replicas {
  readonly #confirmed = new Map<LedgerId, { asked: number; seats: Holder[]; believed: Key[] }>();
  readonly #inquiries = new Map<string, Promise<void>>();

  constructor(
    private readonly gateways: Gateways,
    private readonly deployment: Deployment,
    /** Gives the venue's signed record of a ledger that the file lacks. */
    private readonly added: (ledger: LedgerId) => Promise<LedgerInfo>,
  ) {}

  /** Starts any inquiry that will be needed, beside the call that will need it. */
  prepare(ledger: LedgerId, url: string): void {
    if (this.#ageMs(ledger) > RENEWED_MS) this.#ask(ledger, url).catch(() => {});
  }

  /** It asks the gateway at `url` once if need be. */
  async believed(ledger: LedgerId, url: string): Promise<Key[]> {
    if (this.#ageMs(ledger) > BELIEVED_MS) await this.#ask(ledger, url);
    return this.#confirmed.get(ledger)!.believed;
  }

  /** The same for one signer, which may have taken its seat since the last inquiry. */
  async believes(ledger: LedgerId, url: string, signer: Key): Promise<boolean> {
    const wasCurrent = this.#ageMs(ledger) <= BELIEVED_MS;
    if (!(await this.believed(ledger, url)).includes(signer) && wasCurrent)
      await this.#ask(ledger, url);
    return this.#confirmed.get(ledger)!.believed.includes(signer);
  }

  #ageMs(ledger: LedgerId): number {
    return now() - (this.#confirmed.get(ledger)?.asked ?? -Infinity);
  }

  #ask(ledger: LedgerId, url: string): Promise<void> {
    const name = `${ledger} ${url}`;
    const inquiry =
      this.#inquiries.get(name) ??
      this.#inquire(ledger, url)
        .catch((error: unknown) => Promise.reject(unsigned(error)))
        .finally(() => this.#inquiries.delete(name));
    this.#inquiries.set(name, inquiry);
    return inquiry;
  }

  async #inquire(ledger: LedgerId, url: string): Promise<void> {
    const [asked, question] = [now(), newQuestion({ type: "ledger" }, "committed")];
    const request = {
      params: { path: { ledger: String(ledger) } },
      body: { nonce: question.nonce },
    };
    const { answers, mandates } = await body(
      this.gateways.only(url).POST("/v1/ledgers/{ledger}/replicas", request),
    );
    const of = { deployment: this.deployment.id.toLowerCase(), ledger };
    const info = this.deployment.ledger[ledger] ?? (await this.added(ledger));
    const seats = [...(this.#confirmed.get(ledger)?.seats ?? info.replica.map(holderOf))];
    // A mandate may never have run, so only what three replicas name outlasts this inquiry.
    const kept = [...seats];
    for (const [seat, replica] of await holders(mandates, of, info.operators)) {
      if (holderOf(replica).generation > (seats[seat]?.generation ?? Infinity))
        seats[seat] = holderOf(replica);
    }

    const views = new Map<Key, Holder[]>();
    for (const it of answers.slice(0, 2 * seats.length)) {
      const signer = await signerOf(readBytes(of, question, it), it);
      if (!signer || seats.every((holder) => holder.identity !== signer)) continue;
      views.set(
        signer,
        (JSON.parse(it.text) as { value: LedgerView }).value.replicas.map(holderOf),
      );
    }
    const believed: Key[] = [];
    for (const [seat, known] of seats.entries()) {
      const named = [...views.values()].flatMap((it) => it[seat] ?? []);
      const agreed = named.find((it) => named.filter((to) => isSame(it, to)).length >= QUORUM);
      if (!agreed || agreed.generation < known.generation) continue;
      kept[seat] = agreed;
      believed.push(agreed.identity);
    }
    if (!believed.length)
      throw new Unreachable(`no three known replicas of ledger ${ledger} say who is in service`);
    if (asked >= (this.#confirmed.get(ledger)?.asked ?? -Infinity))
      this.#confirmed.set(ledger, { asked, seats: kept, believed });
  }
}

/** A gateway's own refusal says nothing of a ledger. */
export function unsigned(error: unknown): Error {
  if (!(error instanceof Refused)) return error as Error;
  const message =
    error.code === "no_such_route"
      ? "the gateway is too old to bring signed answers; upgrade it, or trust it"
      : `the gateway says "${error.message}", and no replica has signed that`;
  return new Unreachable(message, { cause: error });
}

function holderOf({ identity, generation = 0 }: ReplicaInfo): Holder {
  return { identity: identity.toLowerCase(), generation };
}

function isSame(one: Holder, other: Holder): boolean {
  return one.identity === other.identity && one.generation === other.generation;
}

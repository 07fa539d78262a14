/**
 * Makes the shedding of orders final, many at a time.
 *
 * The venue revokes them, so that no copy that a gateway has kept can run, and a replica signs for that.
 * That takes each order's secret, which this process derives from the start of its request id.
 */

import { signerOf } from "./answers.js";
import { commandIdBytes, revokedBytes, secretBytes } from "./encoding.js";
import { type Gateways, body } from "./gateways.js";
import { sha256 } from "./keys.js";
import { type Reads, VENUE } from "./reads.js";
import type { CommandId, Hash } from "./schema.js";
import { sleep } from "./time.js";
import { fromHex, randomHex } from "./values.js";

const ORDERS_MAX = 256;
/** A leader sheds every 2 ms, so this puts a burst's orders in a few requests. */
const GATHER_MS = 5;

let seed: string | undefined;
let calls: bigint | undefined;

async function secretOf(request: string): Promise<string> {
  seed ??= randomHex(32);
  return (await sha256(fromHex(seed + request.slice(0, 16), 40))).slice(0, 16);
}

/** The start of a request id that counts this call, which keeps an earlier cancel from barring it. */
export function countCall(): string {
  calls = (calls ?? BigInt(`0x${randomHex(8)}`) / 2n) + 1n;
  return calls.toString(16).padStart(16, "0");
}

/** A request id that only this process can revoke. */
export async function newRequest(deadline: number, start = randomHex(8)): Promise<string> {
  const hash = await sha256(secretBytes({ deadline, digest: await secretOf(start) }));
  return start + hash.slice(0, 16);
}

export class Revocations {
  #gathering?: { orders: CommandId[]; revoked: Promise<Set<Hash>> };

  constructor(
    private readonly gateways: Gateways,
    private readonly reads: Reads,
  ) {}

  /**
   * Whether a replica signs that the order has not run, and never will. It must open risk, since no
   * other command can be revoked.
   */
  async revoke(order: CommandId): Promise<boolean> {
    if (!this.#gathering || this.#gathering.orders.length === ORDERS_MAX) {
      const orders: CommandId[] = [];
      this.#gathering = { orders, revoked: this.#send(orders).catch(() => new Set<Hash>()) };
    }
    this.#gathering.orders.push(order);
    return (await this.#gathering.revoked).has(await sha256(commandIdBytes(order)));
  }

  async #send(orders: CommandId[]): Promise<Set<Hash>> {
    await sleep(GATHER_MS);
    if (this.#gathering?.orders === orders) this.#gathering = undefined;
    const [deployment, url] = [this.reads.deployment.id, this.gateways.current];
    const [replicas, gateway] = [
      await this.reads.replicas.believed(VENUE, url),
      this.gateways.only(url),
    ];
    const secrets = await Promise.all(orders.map((it) => secretOf(it.request)));
    const { lists } = await body(
      gateway.POST("/v1/revoke", { body: { orders, secrets, replicas } }),
    );
    const revoked = new Set<Hash>();
    for (const list of lists.slice(0, ORDERS_MAX)) {
      const signer = await signerOf(revokedBytes({ deployment, orders: list.orders }), list);
      if (signer && replicas.includes(signer)) for (const it of list.orders) revoked.add(it);
    }
    return revoked;
  }
}

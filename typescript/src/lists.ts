/** Asks which shed orders can never run, many at a time. A replica signs the answer. */

import { hasOrders, opensRisk } from "./actions.js";
import { signerOf } from "./answers.js";
import { commandIdBytes, revokedBytes } from "./encoding.js";
import { type Gateways, body } from "./gateways.js";
import { sha256 } from "./keys.js";
import { type Reads, VENUE } from "./reads.js";
import type { Command, CommandId, Hash } from "./schema.js";
import { sleep } from "./time.js";

const ORDERS_MAX = 256;
/** A leader sheds every 2 ms, so this puts a burst's orders in a few requests. */
const GATHER_MS = 5;
/** The version of the rules from which a cancel bars its session's earlier orders. */
const SESSIONS_SINCE = 6;

export class Lists {
  #hasSessions = false;
  #gathering?: { orders: CommandId[]; listed: Promise<Set<Hash>> };

  constructor(
    private readonly gateways: Gateways,
    private readonly reads: Reads,
  ) {}

  /** Whether a list can speak for it. Under version 4 one could name a close that then ran. */
  async mayName({ ledger, action }: Command): Promise<boolean> {
    if (ledger !== VENUE || !hasOrders(action)) return false;
    if (opensRisk(action) || this.#hasSessions) return true;
    const asking = this.reads.once(this.gateways.current, VENUE, { type: "versions" });
    const read = await asking.catch(() => null);
    return (this.#hasSessions = !!read && "value" in read && read.value.active >= SESSIONS_SINCE);
  }

  /** Whether a replica signs that the order has not run, and never will. */
  async names(order: CommandId): Promise<boolean> {
    if (!this.#gathering || this.#gathering.orders.length === ORDERS_MAX) {
      const orders: CommandId[] = [];
      this.#gathering = { orders, listed: this.#send(orders).catch(() => new Set<Hash>()) };
    }
    this.#gathering.orders.push(order);
    return (await this.#gathering.listed).has(await sha256(commandIdBytes(order)));
  }

  async #send(orders: CommandId[]): Promise<Set<Hash>> {
    await sleep(GATHER_MS);
    if (this.#gathering?.orders === orders) this.#gathering = undefined;
    const [deployment, url] = [this.reads.deployment.id, this.gateways.current];
    const [replicas, gateway] = [
      await this.reads.replicas.believed(VENUE, url),
      this.gateways.only(url),
    ];
    const { lists } = await body(gateway.POST("/v1/revoke", { body: { orders, replicas } }));
    const listed = new Set<Hash>();
    for (const list of lists.slice(0, ORDERS_MAX)) {
      const signer = await signerOf(revokedBytes({ deployment, orders: list.orders }), list);
      if (signer && replicas.includes(signer)) for (const it of list.orders) listed.add(it);
    }
    return listed;
  }
}

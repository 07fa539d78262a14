/** Queries of a ledger. Unless the gateway is trusted, only a replica's signed answer counts. */

import { newQuestion, readBytes, signerOf } from "./answers.js";
import { FalseAnswer, type Reason, Refused, Unreachable } from "./errors.js";
import { type Gateways, body } from "./gateways.js";
import { Replicas, unsigned } from "./replicas.js";
import type { BlockInfo, Deployment, LedgerId, LedgerInfo, Query, View } from "./schema.js";

export const VENUE = 0;
/** As a limit or a depth, it leaves nothing out. */
export const ALL = 2 ** 32 - 1;
/** Refusals that say nothing of a ledger's state, and so need no signature. */
const BAD_REQUEST = ["malformed", "past_limit"];

/** The answer to a query, and the block that it was read at. */
export interface Read<Asked extends Query> {
  at: BlockInfo;
  value: Extract<View, { type: Whole<Asked["type"]> }>["value"];
}

/** A part has the form of its whole. */
type Whole<Type> = Type extends `${infer Name}_part` ? Name : Type;

export class Reads {
  readonly replicas: Replicas;

  constructor(
    private readonly gateways: Gateways,
    readonly deployment: Deployment,
    readonly trustsGateway: boolean,
  ) {
    this.replicas = new Replicas(gateways, deployment, (ledger) => this.#addedLedger(ledger));
  }

  /** How many ledgers the deployment was founded with, counting the venue. */
  get founders(): number {
    return this.deployment.ledger.length - (this.deployment.added_links?.length ?? 0);
  }

  async query<Asked extends Query>(ledger: LedgerId, query: Asked): Promise<Read<Asked>> {
    const plain = this.trustsGateway && this.#plainRoute(ledger, query);
    return plain ? (body(plain) as Promise<Read<Asked>>) : this.signed(ledger, query);
  }

  /** From the first gateway that brings a good signature. */
  async signed<Asked extends Query>(ledger: LedgerId, query: Asked): Promise<Read<Asked>> {
    const isOfOneGateway = (it: unknown) => it instanceof Refused || it instanceof FalseAnswer;
    const answer = await this.gateways
      .ask((url) => this.once(url, ledger, query), isOfOneGateway)
      .catch((error: unknown) => {
        throw error instanceof Refused && BAD_REQUEST.includes(error.code)
          ? error
          : unsigned(error);
      });
    if ("error" in answer) throw new Refused(answer.error);
    return answer;
  }

  /** One gateway's signed text. A `Refused` that this throws is unsigned. */
  async once<Asked extends Query>(
    url: string,
    ledger: LedgerId,
    query: Asked,
    silenceMs?: number,
  ): Promise<Read<Asked> | { error: Reason }> {
    const question = newQuestion(query);
    const request = { params: { path: { ledger: String(ledger) } }, body: question };
    this.replicas.prepare(ledger, url);
    const answer = await body(
      this.gateways.only(url, silenceMs).POST("/v1/ledgers/{ledger}/read", request),
    );
    const of = { deployment: this.deployment.id, ledger };
    const signer = await signerOf(readBytes(of, question, answer), answer);
    if (!signer) {
      this.gateways.leave(url);
      throw new FalseAnswer(`${url} gave an answer that no replica signed for this request`);
    }
    if (!(await this.replicas.believes(ledger, url, signer)))
      throw new Unreachable(`its answer was signed by ${signer}, which is not in service`);
    return JSON.parse(answer.text) as Read<Asked> | { error: Reason };
  }

  /** Where a trusted gateway answers the client's own queries, with no signature. */
  #plainRoute(id: LedgerId, query: Query): Promise<{ data?: unknown }> | undefined {
    const [{ api }, ledger] = [this.gateways, String(id)];
    const params = { path: { account: "account" in query ? query.account : "" } };
    switch (query.type) {
      case "listings":
        return api.GET("/v1/listings");
      case "account":
        return api.GET("/v1/accounts/{account}", { params });
      case "margin":
        return api.GET("/v1/accounts/{account}/margin", { params });
      case "preview":
        return api.POST("/v1/accounts/{account}/preview", { params, body: query.action });
      case "supply":
        return api.GET("/v1/ledgers/{ledger}/supply", { params: { path: { ledger } } });
      case "versions":
        return api.GET("/v1/ledgers/{ledger}/versions", { params: { path: { ledger } } });
      case "book":
        return api.GET("/v1/markets/{market}/book", {
          params: { path: { market: String(query.market) }, query: { depth: query.depth } },
        });
      case "sub_accounts":
        return api.GET("/v1/ledgers/{ledger}/sub-accounts/{parent}", {
          params: {
            path: { ledger, parent: query.parent },
            query: { after: query.after ?? undefined },
          },
        });
      case "account_part":
      case "holdings_part":
      case "ledger":
      case "preview_part":
      case "tickers":
        return api.POST("/v1/ledgers/{ledger}/query", {
          params: { path: { ledger } },
          body: query,
        });
      default:
        return undefined;
    }
  }

  async #addedLedger(ledger: LedgerId): Promise<LedgerInfo> {
    const { added } = (await this.signed(VENUE, { type: "ledger" })).value;
    const found = added[ledger - this.founders];
    if (!found) throw new Unreachable(`the venue has no ledger ${ledger}`);
    return found.info;
  }
}

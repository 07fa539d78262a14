/** A stand-in for a gateway, which answers whatever a test tells it to, and signs as replicas do. */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type ServerResponse, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { type WebSocket, WebSocketServer } from "ws";
import { type Question, readBytes, resultBytes } from "../src/answers.js";
import {
  commandIdBytes,
  deploymentBytes,
  outcomeBytes,
  revokedBytes,
  signingBytes,
} from "../src/encoding.js";
import { Client, type Options, SecretKey } from "../src/index.js";
import type * as api from "../src/index.js";
import { sha256 } from "../src/keys.js";
import { type Bytes, toHex } from "../src/values.js";

export interface Answer {
  status: number;
  body: Record<string, unknown>;
}

interface Case {
  name: string;
  action: string;
  trusted?: boolean;
  saved?: boolean;
  answers: string[];
  signed?: { by: string; receipt: string | null };
  revoked?: { by: string; names: string };
  version?: number;
  barrier?: boolean;
  outcome: string;
  copies: number | null;
}

export function readDoc(name: string): unknown {
  return JSON.parse(readFileSync(new URL(`../../docs/${name}`, import.meta.url), "utf8"));
}

export const TABLE = readDoc("outcome-cases.json") as {
  actions: Record<string, api.Action>;
  answers: Record<string, Answer>;
  cases: Case[];
};

export const newKeys = () => Promise.all(Array.from({ length: 5 }, () => SecretKey.generate()));
export const [REPLICAS, OPERATORS] = [await newKeys(), await newKeys()];
const [REPLICA, STRANGER] = [REPLICAS[0]!, await SecretKey.generate()];
const KEYS = OPERATORS.map((it) => it.publicKey);

export function seats(keys: SecretKey[], generations: number[] = []): api.ReplicaInfo[] {
  const addresses = { peer_address: "", client_address: "", metrics_address: "" };
  return keys.map((it, n) => ({
    identity: it.publicKey,
    generation: generations[n] ?? 0,
    ...addresses,
  }));
}

export const DEPLOYMENT: api.Deployment = {
  id: "07".repeat(16),
  protocol: { pace: "1s", stale_after: "1s", seizure_window: "1s", backlog_max: 1 },
  venue: {
    reporters: [],
    price_age_max: "1s",
    settlement_interval: "1s",
    order_value_min: "0",
    withdrawal_margin: "0",
    liquidation_fee: "0",
    fund_risk_cap: "0",
  },
  ledger: [
    {
      name: "tidewater",
      operators: KEYS,
      link_keys: KEYS,
      replica: seats(REPLICAS),
    },
  ],
  asset: [],
  market: [
    {
      id: 0,
      name: "BTC",
      tick: "1",
      lot: "1",
      initial_margin: "1",
      maintenance_margin: "1",
      open_interest_cap: "1",
      band: "1",
      taker_fee: "0",
      maker_fee: "0",
    },
  ],
  later: { market: [{ id: 1, name: "GOLD" }] },
};

const VENUE = { deployment: DEPLOYMENT.id, ledger: 0 };

export const countOf = ({ request }: api.Command) => BigInt(`0x${request.slice(0, 16)}`);

export class StandIn {
  readonly requests: api.FeedRequest[] = [];
  readonly commands: api.Command[] = [];
  /** Names an answer from the table, as its cases do. Without one, the command stays unanswered. */
  answer: (copy: number) => string | undefined = () => "signed placed";
  answers = TABLE.answers;
  /** What it serves of the deployment file. With `null` it is unavailable. */
  file = (whole: api.Deployment): api.Deployment | null => whole;
  signed?: Case["signed"];
  revoked?: Case["revoked"];
  version?: number;
  /** Only barriers come by HTTP. They get no result. */
  readonly barriers: api.Command[] = [];
  signedStamp = 1;
  aheadSeconds = 0;
  term = 1;
  restores: { stamp: number }[] = [];
  /** Whether signed reads fail. */
  isDeaf = false;
  listingsRead = 0;
  markets: api.MarketName[] = [];
  socket?: WebSocket;
  /** Who signs reads, and what the replicas route says. */
  service = {
    reader: REPLICA,
    voters: REPLICAS,
    listed: seats(REPLICAS),
    mandates: Array<api.Signed>(),
  };
  /** What it has the replica sign in place of the client's question. */
  tamper = (asked: Question): Question => asked;
  /** What it sends in place of a signed read. */
  reshape = (answer: api.SignedAnswer): object => answer;

  /** Serves until the test ends, and returns its address. */
  async start(context: TestContext): Promise<string> {
    const server = createServer((request, response) => {
      void text(request).then((body) => this.serve(request.url!, body, response));
    });
    context.after(() => server.close().closeAllConnections());
    new WebSocketServer({ server }).on("connection", (socket) => {
      this.socket = socket.on("message", (data: Buffer) =>
        this.hear(socket, JSON.parse(data.toString()) as api.FeedRequest),
      );
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  }

  /** A client of this gateway, and then of any `others`. It lasts as long as the test. */
  async client(
    context: TestContext,
    options: Options = {},
    others: string[] = [],
  ): Promise<Client> {
    const urls = [await this.start(context), ...others];
    const fingerprint = await sha256(deploymentBytes(DEPLOYMENT));
    const client = await Client.connect(urls, {
      key: await SecretKey.generate(),
      fingerprint,
      ...options,
    });
    context.after(() => client.close());
    return client;
  }

  protected async serve(path: string, body: string, response: ServerResponse): Promise<void> {
    const answer = await this.#route(path, body);
    response.writeHead(answer ? 200 : 503, { "content-type": "application/json" });
    response.end(JSON.stringify(answer));
  }

  protected hear(socket: WebSocket, request: api.FeedRequest): void {
    this.requests.push(request);
    if (request.type !== "command") return;
    const name = this.answer(this.commands.push(request.signed.command) - 1);
    if (name === "lost") socket.terminate();
    else if (name) void this.#result(socket, request, name);
  }

  async #result(
    socket: WebSocket,
    request: Extract<api.FeedRequest, { type: "command" }>,
    words: string,
  ): Promise<void> {
    const [name, how] = words.split(" ").reverse();
    let answer = this.answers[name!]!;
    if (how && request.signed_result) {
      const { command } = request.signed;
      const meant = how === "borrowed" ? { ...command, request: "0".repeat(32) } : command;
      const unsigned = {
        text: JSON.stringify(answer.body),
        path: ["ab".repeat(32)],
      } as api.SignedAnswer;
      const bytes = await resultBytes(VENUE, await sha256(signingBytes(meant)), unsigned);
      const by = how === "signed" || how === "borrowed" ? "replica" : how;
      answer = { status: 200, body: { ...unsigned, ...(await signed(by, bytes)) } };
    }
    socket.send(JSON.stringify({ type: "result", id: request.id, ...answer }));
  }

  async #read(asked: Question): Promise<object> {
    const { type } = JSON.parse(asked.query) as api.Query;
    const at = { term: this.term, stamp: this.signedStamp };
    const answer =
      type === "listings"
        ? await this.#route("/v1/listings", "")
        : { at, value: type === "ledger" ? { restores: this.restores } : { active: this.version } };
    return this.reshape(await signedRead(this.service.reader, this.tamper(asked), answer!));
  }

  async #evidence({ nonce }: Question): Promise<object> {
    const { voters, listed, mandates } = this.service;
    const asked: Question = { query: '{"type":"ledger"}', consistency: "committed", nonce };
    const answers = voters.map((it) => signedRead(it, asked, { value: { replicas: listed } }));
    return { answers: await Promise.all(answers), mandates };
  }

  async #route(path: string, body: string): Promise<object | null> {
    if (path === "/v1/deployment") return this.file(DEPLOYMENT);
    if (path.endsWith("/read") && this.isDeaf) return null;
    if (path.endsWith("/read")) return this.#read(JSON.parse(body) as Question);
    if (path.endsWith("/replicas")) return this.#evidence(JSON.parse(body) as Question);
    const at = { term: this.term };
    if (path === "/v1/listings") {
      this.listingsRead++;
      return { at, value: { markets: this.markets.map((market) => ({ market })), assets: [] } };
    }
    if (path.endsWith("/margin")) return { at };
    if (path.endsWith("/versions")) return { at, value: { active: this.version ?? 4 } };
    if (path.endsWith("/clock")) return { now: Date.now() * 1e3 + this.aheadSeconds * 1e6 };
    if (path === "/v1/revoke") return this.#lists(JSON.parse(body) as api.RevocationWanted);
    if (path === "/v1/commands") this.barriers.push((JSON.parse(body) as api.Signed).command);
    if (path === "/v1/commands" || !this.signed) return null;
    const [{ by, receipt: name }, stamp] = [this.signed, this.signedStamp];
    const { command } = JSON.parse(body) as api.OutcomeWanted;
    const receipt = JSON.stringify(name && TABLE.answers[name]!.body);
    const bytes = outcomeBytes({ deployment: DEPLOYMENT.id, ledger: 0, command, stamp, receipt });
    return { stamp, receipt, ...(await signed(by, bytes)) };
  }

  async #lists(wanted: api.RevocationWanted): Promise<object | null> {
    if (!this.revoked) return null;
    const change = this.revoked.names === "another" && { request: "0".repeat(32) };
    const orders = await Promise.all(
      wanted.orders.map((it) => sha256(commandIdBytes({ ...it, ...change }))),
    );
    const bytes = revokedBytes({ deployment: DEPLOYMENT.id, orders });
    return { lists: [{ orders, ...(await signed(this.revoked.by, bytes)) }] };
  }
}

async function signed(by: string, bytes: Bytes): Promise<{ replica: string; signature: string }> {
  const signer = by === "replica" ? REPLICA : STRANGER;
  const signature = await signatureOf(signer, bytes);
  return { replica: (by === "stranger" ? STRANGER : REPLICA).publicKey, signature };
}

async function signedRead(
  by: SecretKey,
  asked: Question,
  answer: object,
): Promise<api.SignedAnswer> {
  const unsigned = { text: JSON.stringify(answer), path: [], replica: by.publicKey, signature: "" };
  return { ...unsigned, signature: await signatureOf(by, await readBytes(VENUE, asked, unsigned)) };
}

export async function signatureOf(key: SecretKey, bytes: Bytes): Promise<string> {
  return toHex(await crypto.subtle.sign("Ed25519", key.handle, bytes));
}

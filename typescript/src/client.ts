import { type CommandOptions, Commands } from "./commands.js";
import { Directory } from "./directory.js";
import { lienParts } from "./encoding.js";
import { Refused } from "./errors.js";
import { Feed, type FeedListener } from "./feeds.js";
import { fetchFile } from "./fingerprints.js";
import { Gateways, body } from "./gateways.js";
import { publicKey } from "./keys.js";
import { type Read, Reads, VENUE } from "./reads.js";
import type * as api from "./schema.js";
import type { Signer } from "./signers.js";
import { Sockets } from "./sockets.js";
import { isParent, onBehalfOf } from "./sub-accounts.js";
import { milliseconds } from "./time.js";
import { fromHex } from "./values.js";
import { Whereabouts } from "./whereabouts.js";

export interface Options extends CommandOptions {
  /** Signs commands. A reader needs none. */
  key?: Signer;
  /** The key or address that an agent's or a keeper's `key` acts for, or a `subAccountKey`. */
  account?: string;
  /**
   * From `tidewater init fingerprint`. With it every result and every read rests on a replica's
   * signature, except for feeds and `api`.
   */
  fingerprint?: string;
  /**
   * Takes the gateway's word, which saves checking a signature for each answer. A dishonest gateway
   * could then fake any answer, so turn it on only for one that you run (journal/trusting-a-gateway.md).
   * With no fingerprint, `TIDEWATER_TRUSTS_GATEWAY=1` does the same in Node.
   */
  trustsGateway?: boolean;
  /** How long one call keeps trying. The default is `"30s"`. */
  patience?: api.Span;
}

type DoneOf<Type> = Extract<api.Done, { type: Type }>;

const FOR_NO_ACCOUNT = ["mint", "attest", "endorse", "report", "timed_report"];

/** One trader's connection. Commands for one ledger run in the order of their calls. */
export class Client {
  /** Every HTTP route, typed and unchecked. A call tries each gateway, and throws in place of an `error`. */
  readonly api: Gateways["api"];
  readonly deployment: api.Deployment;
  readonly #directory: Directory;
  readonly #whereabouts: Whereabouts;
  readonly #sockets: Sockets;
  readonly #commands: Commands;
  readonly #signer: api.Key | undefined;
  readonly #owner: api.Key | undefined;
  /** The account that the key acts for, unless that is its own. */
  readonly #principal: api.Key | undefined;
  /** The same, if it is the key's sub-account. */
  readonly #child: api.Key | undefined;

  private constructor(
    private readonly gateways: Gateways,
    private readonly reads: Reads,
    options: Options,
  ) {
    const { key, account } = options;
    this.api = gateways.api;
    this.deployment = reads.deployment;
    this.#directory = new Directory(reads);
    this.#whereabouts = new Whereabouts(gateways, reads);
    this.#sockets = new Sockets(gateways);
    this.#commands = new Commands(gateways, this.#sockets, this.#directory, reads, key, options);
    this.#signer = key?.publicKey;
    this.#owner = account ?? key?.publicKey;
    this.#principal = account === key?.publicKey ? undefined : account;
    this.#child = key && account && isParent(key.publicKey, account) ? account : undefined;
  }

  /** Connects through the first of `urls` that answers. */
  static async connect(urls: string | string[], options: Options = {}): Promise<Client> {
    const { fingerprint, patience = "30s" } = options;
    const { env } = (globalThis as { process?: { env?: Record<string, unknown> } }).process ?? {};
    const { trustsGateway = !fingerprint && env?.TIDEWATER_TRUSTS_GATEWAY === "1" } = options;
    if (!fingerprint && !trustsGateway) {
      throw new TypeError("give the deployment's `fingerprint`, or `trustsGateway` if you run it");
    }
    const account = options.account === undefined ? undefined : await publicKey(options.account);
    const gateways = new Gateways([urls].flat(), milliseconds(patience));
    const reads = new Reads(gateways, await fetchFile(gateways, fingerprint), trustsGateway);
    return new Client(gateways, reads, { ...options, account });
  }

  /** Ends its feeds. A command that is under way fails with `OutcomeUnknown`. */
  close(): void {
    this.gateways.isClosed = true;
    this.#sockets.close();
  }

  /** The id of the market with this name. */
  market(name: string): api.MarketId {
    return this.#directory.find("market", name).id;
  }

  /** An asset's id, name and ledger. */
  asset(nameOrId: string | api.AssetId): api.AssetName {
    return this.#directory.find("asset", nameOrId);
  }

  /** Runs up to 100 instructions, and returns a result for each, refused or not. */
  async trade(instructions: api.Instruction[]): Promise<api.InstructionResult[]> {
    const done = await this.execute(VENUE, {
      type: "trade",
      account: this.#principal,
      instructions,
    });
    return (done as DoneOf<"traded">).results;
  }

  /** Runs one instruction, and throws `Refused` if it is. */
  async order(
    instruction: api.Instruction,
  ): Promise<Exclude<api.InstructionResult, { type: "refused" }>> {
    const result = (await this.trade([instruction]))[0]!;
    if (result.type === "refused") throw new Refused(result.refusal);
    return result;
  }

  /** Cancels the account's orders unless this is called again within `after`. `null` disarms it. */
  async deadMansSwitch(after: api.Span | null): Promise<void> {
    await this.execute(VENUE, { type: "dead_mans_switch", account: this.#principal, after });
  }

  /** Chooses the account's leverage in a market, its margin call, or the asset that is seized first. */
  async prefer(preference: api.Preference): Promise<void> {
    await this.execute(VENUE, { type: "prefer", account: this.#principal, preference });
  }

  /** Puts free funds under a new lien. They are margin once the account has a claim on it. */
  async lock(asset: string | api.AssetId, amount: api.Amount, life: api.Span): Promise<api.Lien> {
    const { id, ledger } = this.asset(asset);
    return this.#keep(ledger, { type: "lock", asset: id, amount, life });
  }

  /** Adds to a lien, and with `life` makes it last at least that much longer. */
  async topUp(lien: api.LienId, amount: api.Amount, life?: api.Span): Promise<api.Lien> {
    return this.#keep(lienParts(lien).ledger, { type: "top_up", lien, amount, life });
  }

  /** Moves a lien's expiry to `life` from now. */
  async extend(lien: api.LienId, life: api.Span): Promise<api.Lien> {
    return this.#keep(lienParts(lien).ledger, { type: "extend", lien, life });
  }

  /**
   * Releases from a lien, and passes that `to` the parent or another sub-account. It is locked there
   * for `life`, or with `null` left free. The feed of the lien's ledger gives the venue's answer.
   */
  async moveCollateral(
    lien: api.LienId,
    to: api.Key,
    terms: { life: api.Span | null; amount?: api.Amount; seize_max?: api.Usd },
  ): Promise<void> {
    await this.execute(lienParts(lien).ledger, { type: "move_collateral", lien, to, ...terms });
  }

  /** Sends cash at the venue `to` the parent or another sub-account, which must be open. */
  async transferCash(to: api.Key, value: api.Usd): Promise<void> {
    const from = this.#account();
    await this.execute(VENUE, { type: "transfer_cash", from, to, value });
  }

  /** Up to 1,000 of the sub-accounts that hold or owe anything on a ledger, in order of key. */
  async subAccounts(ledger = VENUE, after?: api.Key): Promise<api.Key[]> {
    return (await this.query(ledger, { type: "sub_accounts", parent: this.#account(), after }))
      .value;
  }

  /**
   * Burns free units, for the custodian or the vault to pay to `to`. The gate's fee comes on top, and
   * may be at most `feeMax`. Without that, the present fee is read first, so later calls may run earlier.
   */
  async redeem(
    asset: string | api.AssetId,
    amount: api.Amount,
    to: string,
    feeMax?: api.Amount,
  ): Promise<DoneOf<"redeemed">> {
    const { id, ledger } = this.asset(asset);
    const fee_max =
      feeMax ?? (await this.gate(ledger))?.terms.assets.find((it) => it.asset === id)?.fee ?? "0";
    const done = await this.execute(ledger, { type: "redeem", asset: id, amount, to, fee_max });
    return done as DoneOf<"redeemed">;
  }

  /** Burns free units for nothing, to make up a short reserve. */
  async cover(asset: string | api.AssetId, amount: api.Amount): Promise<void> {
    const { id, ledger } = this.asset(asset);
    await this.execute(ledger, { type: "cover", asset: id, amount });
  }

  /** A collateral ledger's gate for deposits and redemptions, if it has one. */
  async gate(ledger: api.LedgerId): Promise<api.GateView | null> {
    return (await this.query(ledger, { type: "gate" })).value;
  }

  /** Redemptions with no slot yet, parked deposits and debts: all, or those of `owner`. */
  async gateBacklog(ledger: api.LedgerId, owner?: api.Key): Promise<api.GateBacklog> {
    return (await this.query(ledger, { type: "gate_backlog", owner })).value;
  }

  /** As a gate's signer, reports a part of the outside's log. Sending it again is always safe. */
  async attest(ledger: api.LedgerId, report: api.GateReport): Promise<DoneOf<"attested">> {
    return (await this.execute(ledger, { type: "attest", report })) as DoneOf<"attested">;
  }

  /** As a gate's signer, stores a signature for the outside. */
  async endorse(ledger: api.LedgerId, of: api.GateSlot, signature: string): Promise<void> {
    await this.execute(ledger, { type: "endorse", slot: of.slot, purpose: of.purpose, signature });
  }

  /** Signs and sends any action, and returns what was done. */
  async execute(ledger: api.LedgerId, action: api.Action): Promise<api.Done> {
    return this.#commands.execute(ledger, this.#addressed(action));
  }

  /** Makes a new command. Save the result first to be able to `resend` it after a crash. */
  async sign(ledger: api.LedgerId, action: api.Action): Promise<api.Signed> {
    return this.#commands.sign(ledger, this.#addressed(action));
  }

  /**
   * An unsigned command that can be signed elsewhere, and given to `resend`, within `life`. It is for
   * this client's key, or else its `account`. It runs at most once, and never after its ledger is restored.
   */
  async draft(ledger: api.LedgerId, action: api.Action, life = "24h"): Promise<api.Command> {
    const signer = this.#signer;
    return this.#commands.draft(
      ledger,
      signer ?? this.#account(),
      signer ? this.#addressed(action) : action,
      life,
    );
  }

  /** Sends a signed command until it has a result. However often, it runs at most once. */
  resend(signed: api.Signed): Promise<api.Done> {
    return this.#commands.resend(signed);
  }

  /** Any read of a ledger, under a replica's signature. */
  query<Asked extends api.Query>(ledger: api.LedgerId, query: Asked): Promise<Read<Asked>> {
    return this.reads.query(ledger, query);
  }

  /** It also teaches `market` and `asset` the names that the deployment file lacks. */
  async listings(): Promise<api.Listings> {
    const { value } = await this.query(VENUE, { type: "listings" });
    this.#directory.learn(value);
    return value;
  }

  async book(market: api.MarketId, depth = 50): Promise<api.Book> {
    return (await this.query(VENUE, { type: "book", market, depth })).value;
  }

  /** These markets, or else all, with their best prices, in one read and in order of id. */
  async tickers(markets?: api.MarketId[]): Promise<api.Ticker[]> {
    return (await this.query(VENUE, { type: "tickers", markets })).value;
  }

  async account(): Promise<api.Account> {
    return (await this.query(VENUE, { type: "account", account: this.#account() })).value;
  }

  /** The account with only the orders and claims that are chosen, and by default with none. */
  async accountPart(
    chosen: { orders?: api.OrderFilter; claims?: api.LienFilter } = {},
  ): Promise<api.Account> {
    const query = { type: "account_part", account: this.#account(), ...chosen } as const;
    return (await this.query(VENUE, query)).value;
  }

  /** Where the collateral is: free, locked, claimed or in flight. */
  async collateral(): Promise<api.Whereabouts> {
    const params = { path: { account: this.#account() } };
    if (!this.reads.trustsGateway) return this.#whereabouts.of(params.path.account);
    return body(this.api.GET("/v1/accounts/{account}/collateral", { params }));
  }

  /** What `trade` would do to margin and liquidation prices. A `brief` one lists no orders or claims. */
  async preview(instructions: api.Instruction[], { brief = false } = {}): Promise<api.Preview> {
    const type = brief ? "preview_part" : "preview";
    const action = { type: "trade" as const, instructions };
    return (await this.query(VENUE, { type, account: this.#account(), action })).value;
  }

  /** Gives `listener` a snapshot and then every update, in order. Call the result to stop. */
  subscribe(topic: api.FeedTopic, listener: FeedListener, ledger = VENUE): () => void {
    if ("account" in topic) fromHex(topic.account, 32);
    const feed = new Feed(this.gateways, this.#sockets, this.reads, ledger, topic, listener);
    return () => feed.close();
  }

  /** For another's account, a lock, top-up or extension is sent as its parent or keeper. */
  async #keep(ledger: api.LedgerId, upkeep: api.Upkeep): Promise<api.Lien> {
    const [owner, account] = [this.#principal, this.#child];
    const kept: api.Action = owner ? { type: "keep", owner, upkeep } : upkeep;
    const done = await this.execute(
      ledger,
      account ? { type: "fund_sub_account", account, upkeep } : kept,
    );
    return (done as DoneOf<"lien">).lien;
  }

  /** An action that names no account acts on its signer's, which is not the one meant. */
  #addressed(action: api.Action): api.Action {
    if (this.#child) return onBehalfOf(this.#child, action);
    const isNamed = action.type === "keep" || ("account" in action && action.account);
    if (this.#principal && !isNamed && !FOR_NO_ACCOUNT.includes(action.type)) {
      const message = `this client acts for ${this.#principal}, and only the owner can sign that`;
      throw new Refused({ code: "not_allowed", message });
    }
    return action;
  }

  #account(): api.Key {
    if (!this.#owner) throw new TypeError("give the client a `key` or an `account`");
    return this.#owner;
  }
}

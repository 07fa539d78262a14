/** The bytes that are signed or hashed. The compiler checks each table against the API's types. */

import {
  type Encoder,
  bool,
  choice,
  encode,
  hex,
  integer,
  list,
  optional,
  record,
  text,
  u8,
  u16,
  u64,
} from "./borsh.js";
import type * as api from "./schema.js";
import { type Bytes, joined, microseconds, millionths } from "./values.js";

const key = hex(32);
const id = hex(16);
const amount = integer(64, false, millionths);
const price = amount;
const size = integer(64, true, millionths);
const rate = size;
const usd = integer(128, true, millionths);
const span = integer(64, false, microseconds);
const serial = integer<string>(64, false, BigInt);

export function lienParts(lien: api.LienId): { ledger: number; serial: string } {
  const [, ledger, serial] = /^(\d+)-(\d+)$/.exec(lien) ?? [];
  if (!serial) throw new RangeError(`"${lien}" is not a lien id such as 1-42`);
  return { ledger: Number(ledger), serial };
}

const lien: Encoder<api.LienId> = (value, out) => {
  const parts = lienParts(value);
  u16(parts.ledger, out);
  serial(parts.serial, out);
};

const side: Encoder<string> = (value, out) => {
  if (value !== "buy" && value !== "sell") throw new RangeError(`"${value}" is not buy or sell`);
  bool(value === "sell", out);
};

const orderRef: Encoder<api.OrderRef> = (value, out) => {
  bool(!("id" in value), out);
  if ("id" in value) u64(value.id, out);
  else id(value.client_id, out);
};

const order = record<api.NewOrder>({
  market: u16,
  side,
  size,
  kind: choice<api.OrderKind>({
    limit: [0, { price }],
    immediate_or_cancel: [1, { price }],
    post_only: [2, { price }],
    market: [3, { slippage: rate }],
  }),
  reduce_only: bool,
  trigger: optional(
    choice<api.Trigger>({ stop: [0, { mark: price }], take_profit: [1, { mark: price }] }),
  ),
  client_id: optional(id),
});

const options = record<api.OrderOptions>({
  bracket: optional(
    record<api.Bracket>({
      take_profit: optional(price),
      stop_loss: optional(price),
      slippage: rate,
    }),
  ),
  trail: optional(rate),
  expires_at: optional(u64),
  group: optional(u8),
});
const protection = record<api.Protection>({
  window: span,
  gross_max: usd,
  net_max: optional(usd),
  freeze: optional(span),
});

const instruction = choice<api.Instruction>({
  place: [0, { order }],
  amend: [1, { order: orderRef, price, size }],
  cancel: [2, { order: orderRef }],
  cancel_all: [3, { market: optional(u16) }],
  modify: [
    4,
    { order: orderRef, price: optional(price), total: optional(size), trigger: optional(price) },
  ],
  place_with: [5, { order, options }],
  cancel_group: [6, { group: u8 }],
  group_switch: [7, { group: u8, after: optional(span) }],
  protect_group: [8, { group: u8, protection: optional(protection) }],
});

const lock = { asset: u16, amount, life: span };
const topUp = { lien, amount, life: optional(span) };
const extend = { lien, life: span };
const upkeep = choice<api.Upkeep>({ lock: [0, lock], top_up: [1, topUp], extend: [2, extend] });
const terms = record<api.KeeperTerms>({ key, life: span, lien_life_max: span, budget: amount });
const preference = choice<api.Preference>({
  initial_margin: [0, { market: u16, rate: optional(rate) }],
  margin_call: [1, { level: optional(rate) }],
  seize_first: [2, { asset: optional(u16) }],
});
const prices = {
  markets: list(record<api.MarketPrice>({ market: u16, price })),
  assets: list(record<api.AssetPrice>({ asset: u16, price })),
};

const revocation = record<api.Revocation>({ deadline: u64, digest: hex(8) });

const redemption = record<api.Redemption>({ id: u64, owner: key, asset: u16, amount, to: text });
const gateItem = choice<api.GateItem>({
  deposit: [0, { asset: u16, to: text, amount, reference: text }],
  used: [1, { slot: u64, redemption: optional(redemption), succeeded: bool, reference: text }],
  call: [2, { call: text }],
});
const gateReport = record<api.GateReport>({
  restore: u64,
  after: u64,
  upto: u64,
  mark: text,
  at_end: bool,
  items: list(gateItem),
  reserves: list(record<api.GateReserve>({ asset: u16, held: amount, payable: optional(amount) })),
});
const purpose = choice<api.SlotPurpose>({
  empty: [0, {}],
  pay: [1, { redemption }],
  call: [2, { call: text }],
});

/** Operators sign with the `tidewater` command, so theirs are refused like any unknown action. */
const action: Encoder<api.Action> = choice<Exclude<api.Action, { type: "operate" | "propose" }>>({
  mint: [0, { asset: u16, grants: list(record<api.Grant>({ to: key, amount })) }],
  transfer: [1, { asset: u16, to: key, amount }],
  lock: [2, lock],
  top_up: [3, topUp],
  extend: [4, extend],
  release: [5, { lien, amount: optional(amount) }],
  fund_pool: [6, { asset: u16, amount }],
  trade: [7, { account: optional(key), instructions: list(instruction) }],
  payout: [8, { asset: u16, value: usd, cut_max: rate }],
  dead_mans_switch: [9, { account: optional(key), after: optional(span) }],
  approve_agent: [10, { agent: key, life: optional(span) }],
  report: [11, prices],
  release_with_limits: [
    14,
    { lien, amount: optional(amount), seize_max: optional(usd), within: optional(span) },
  ],
  pay_debt: [15, { lien, value: optional(usd) }],
  approve_keeper: [16, { asset: u16, terms: optional(terms) }],
  keep: [17, { owner: key, upkeep }],
  timed_report: [18, { ...prices, echo: record<api.Echo>({ term: u64, stamp: u64 }), clock: u64 }],
  act_for: [19, { account: key, action: (inner, out) => action(inner, out) }],
  fund_sub_account: [20, { account: key, upkeep }],
  move_collateral: [
    21,
    { lien, to: key, amount: optional(amount), life: optional(span), seize_max: optional(usd) },
  ],
  transfer_cash: [22, { from: key, to: key, value: usd }],
  prefer: [23, { account: optional(key), preference }],
  revoke: [24, { orders: list(revocation) }],
  attest: [25, { report: gateReport }],
  redeem: [26, { asset: u16, amount, to: text, fee_max: amount }],
  endorse: [27, { slot: u64, purpose, signature: text }],
  cover: [28, { asset: u16, amount }],
}) as Encoder<api.Action>;

const header = { deployment: id, ledger: u16, signer: key, request: id, deadline: u64 };
const command = record<api.Command>({ ...header, action });

export function signingBytes(value: api.Command): Bytes {
  return encode("tidewater/command/1", command, value);
}

/** The ledger that an answer is of. */
export interface Subject {
  deployment: api.DeploymentId;
  ledger: api.LedgerId;
}

export function subjectBytes(domain: string, value: Subject): Bytes {
  return encode(domain, record<Subject>({ deployment: id, ledger: u16 }), value);
}

interface Outcome {
  deployment: api.DeploymentId;
  ledger: api.LedgerId;
  command: api.CommandId;
  stamp: api.Stamp;
  receipt: string;
}

const commandId = record<api.CommandId>({
  signer: key,
  request: id,
  deadline: u64,
  digest: hex(32),
});
const outcome = record<Outcome>({
  deployment: id,
  ledger: u16,
  command: commandId,
  stamp: u64,
  receipt: text,
});

export function outcomeBytes(value: Outcome): Bytes {
  return encode("tidewater/outcome/1", outcome, value);
}

export function commandIdBytes(value: api.CommandId): Bytes {
  const out: number[] = [];
  commandId(value, out);
  return new Uint8Array(out);
}

interface Revoked {
  deployment: api.DeploymentId;
  orders: api.Hash[];
}

const revoked = record<Revoked>({ deployment: id, orders: list(hex(32)) });

export function revokedBytes(value: Revoked): Bytes {
  return encode("tidewater/revoked/1", revoked, value);
}

const keySet: Encoder<api.KeySet> = (keys, out) => {
  if (keys.length !== 5) throw new RangeError("a ledger has five keys");
  for (const it of keys) key(it, out);
};

/** A file may leave defaults out, but a gateway's copy has them all. */
type Founding = Required<Pick<api.Deployment, "id" | "drill" | "ledger" | "asset" | "market">> & {
  protocol: Required<api.Protocol>;
  venue: Required<api.VenueTerms>;
};

const replica = record<api.ReplicaInfo>({
  identity: key,
  peer_address: text,
  client_address: text,
  metrics_address: text,
  generation: (value, out) => u64(value ?? 0, out),
});
type Change = Extract<api.Operation, { type: "set_operators" | "replace_replica" }>;
type Mandate =
  | { type: "operate"; operation: Change }
  | { type: "propose"; operation: Change; basis?: api.Hash | null; restored?: api.Stamp | null };

const operation = choice<Change>({
  set_operators: [5, { operators: keySet }],
  replace_replica: [6, { replica: u8, with: replica }],
});
const mandate = record<api.Command>({
  ...header,
  action: choice<Mandate>({
    operate: [12, { operation }],
    propose: [13, { operation, basis: optional(hex(32)), restored: optional(u64) }],
  }) as Encoder<api.Action>,
});

/** What the operators signed to replace a replica or themselves. */
export function mandateBytes(value: api.Command): Bytes {
  return encode("tidewater/command/1", mandate, value);
}

export function basisBytes(operators: api.KeySet): Bytes {
  return encode("tidewater/basis/1", keySet, operators);
}

const ledger = record<api.LedgerInfo>({
  name: text,
  operators: keySet,
  link_keys: keySet,
  replica: list(replica),
});
const asset = record<api.Asset>({
  id: u16,
  name: text,
  ledger: u16,
  issuer: key,
  haircut: rate,
  conversion_fee: rate,
});
const market = record<api.Market>({
  id: u16,
  name: text,
  tick: price,
  lot: size,
  initial_margin: rate,
  maintenance_margin: rate,
  open_interest_cap: size,
  band: rate,
  taker_fee: rate,
  maker_fee: rate,
});
const founding = record<Founding>({
  id,
  drill: bool,
  protocol: record({ pace: span, stale_after: span, seizure_window: span, backlog_max: u64 }),
  venue: record({
    reporters: list(key),
    price_age_max: span,
    settlement_interval: span,
    order_value_min: usd,
    withdrawal_margin: rate,
    liquidation_fee: rate,
    fund_risk_cap: rate,
  }),
  ledger: list(ledger),
  asset: list(asset),
  market: list(market),
});
const laterMarket = record<api.MarketName & { kind: string }>({ kind: text, id: u16, name: text });
const laterAsset = record<api.AssetName & { kind: string }>({
  kind: text,
  id: u16,
  name: text,
  ledger: u16,
});

/** The founding terms that files of earlier releases lack. */
interface LaterTerms {
  founding_version?: number | null;
  overtime?: api.Span | null;
}

/** What a deployment file's fingerprint is the SHA-256 of. */
export function deploymentBytes(value: api.Deployment): Bytes {
  const { market = [], asset = [] } = value.later ?? {};
  const [start, end] = deploymentEnds(value);
  const markets = market.map((it) => laterNameBytes("market", it));
  return joined([start, ...markets, ...asset.map((it) => laterNameBytes("asset", it)), end]);
}

/** The parts of `deploymentBytes` before and after the later listings. */
export function deploymentEnds(value: api.Deployment & LaterTerms): [Bytes, Bytes] {
  const { added_links = [], founding_version, overtime, ...rest } = value;
  delete rest.later;
  const start = [...encode("tidewater/deployment/1", founding, rest as Founding)];
  for (const keys of added_links) keySet(keys, start);
  const end: number[] = [];
  const term = <T>(name: string, encoder: Encoder<T>, given?: T | null) => {
    if (given == null) return;
    text(name, end);
    encoder(given, end);
  };
  term("founding_version", u16, founding_version);
  term("overtime", span, overtime);
  return [new Uint8Array(start), new Uint8Array(end)];
}

export function laterNameBytes(kind: string, name: api.MarketName | api.AssetName): Bytes {
  const out: number[] = [];
  if (kind === "asset") laterAsset({ ...(name as api.AssetName), kind }, out);
  else laterMarket({ ...name, kind }, out);
  return new Uint8Array(out);
}

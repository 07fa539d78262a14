/** Instructions for `Client.order` and `Client.trade`. A market is an id from `Client.market`. */

import type {
  Bracket,
  GroupId,
  Instruction,
  MarketId,
  NewOrder,
  OrderId,
  OrderOptions,
  OrderRef,
  Price,
  Protection,
  Rate,
  Side,
  Size,
  Span,
} from "./schema.js";

type Extras = Pick<NewOrder, "reduce_only" | "trigger" | "client_id"> & OrderOptions;
type LimitType = "limit" | "post_only" | "immediate_or_cancel";

export const MARKET_SLIPPAGE = "0.01";
/** Leaves only the market's band, which also limits a liquidation. A tighter stop could lose to one. */
export const STOP_SLIPPAGE = "1";

/** Any order. Without options it takes the form that every version of the rules accepts. */
export function place({
  bracket,
  trail,
  expires_at,
  group,
  ...order
}: NewOrder & OrderOptions): Instruction {
  const options = { bracket, trail, expires_at, group };
  return Object.values(options).some((it) => it != null)
    ? { type: "place_with", order, options }
    : { type: "place", order };
}

export function limit(
  market: MarketId,
  side: Side,
  size: Size,
  price: Price,
  { type = "limit", ...extras }: Extras & { type?: LimitType } = {},
): Instruction {
  return place({ market, side, size, kind: { type, price }, ...extras });
}

/** Trades at once, at most the fraction `slippage` from the mark: the market's band for a stop or a trail, or else 1%. */
export function market(
  market: MarketId,
  side: Side,
  size: Size,
  { slippage, ...extras }: Extras & { slippage?: Rate } = {},
): Instruction {
  const isStop = extras.trigger?.type === "stop" || extras.trail != null;
  slippage ??= isStop ? STOP_SLIPPAGE : MARKET_SLIPPAGE;
  return place({ market, side, size, kind: { type: "market", slippage }, ...extras });
}

/** An order's `bracket`: the marks at which to close what it opens. */
export function bracket({ slippage = STOP_SLIPPAGE, ...marks }: Partial<Bracket>): Bracket {
  return { ...marks, slippage };
}

/** Changes what is given. `total` counts what has filled, so a fill on the way adds nothing. */
export function modify(
  order: OrderId | OrderRef,
  changes: { price?: Price; total?: Size; trigger?: Price },
): Instruction {
  return { type: "modify", order: reference(order), ...changes };
}

export function cancel(order: OrderId | OrderRef): Instruction {
  return { type: "cancel", order: reference(order) };
}

export function cancelAll(market?: MarketId): Instruction {
  return { type: "cancel_all", market };
}

export function cancelGroup(group: GroupId): Instruction {
  return { type: "cancel_group", group };
}

/** Cancels the group's orders unless this is sent again within `after`. `null` disarms it. */
export function groupSwitch(group: GroupId, after: Span | null): Instruction {
  return { type: "group_switch", group, after };
}

/** Replaces the group's protection, or with `null` removes it. Either ends a freeze. */
export function protectGroup(group: GroupId, protection: Protection | null): Instruction {
  return { type: "protect_group", group, protection };
}

function reference(order: OrderId | OrderRef): OrderRef {
  return typeof order === "number" ? { id: order } : order;
}

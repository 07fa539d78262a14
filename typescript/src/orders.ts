/** Instructions for `Client.order` and `Client.trade`. A market is an id from `Client.market`. */

import type {
  Instruction,
  MarketId,
  NewOrder,
  OrderId,
  OrderRef,
  Price,
  Rate,
  Side,
  Size,
} from "./schema.js";

type Extras = Pick<NewOrder, "reduce_only" | "trigger" | "client_id">;
type LimitType = "limit" | "post_only" | "immediate_or_cancel";

export function limit(
  market: MarketId,
  side: Side,
  size: Size,
  price: Price,
  { type = "limit", ...extras }: Extras & { type?: LimitType } = {},
): Instruction {
  return { type: "place", order: { market, side, size, kind: { type, price }, ...extras } };
}

/** Trades at once, at most the fraction `slippage` away from the mark. */
export function market(
  market: MarketId,
  side: Side,
  size: Size,
  { slippage = "0.01", ...extras }: Extras & { slippage?: Rate } = {},
): Instruction {
  return {
    type: "place",
    order: { market, side, size, kind: { type: "market", slippage }, ...extras },
  };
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

function reference(order: OrderId | OrderRef): OrderRef {
  return typeof order === "number" ? { id: order } : order;
}

/** Where an account would be in breach once an order has filled. The venue previews only what fills now. */

import type { Account, Market, NewOrder } from "../src/index.js";

/** If the `open` part of `order` fills at `price`, and nothing else moves. There may be no such mark. */
export function liquidationPriceOnceFilled(
  account: Account,
  market: Market,
  order: NewOrder,
  open: number,
  price: number,
): number | undefined {
  const held = account.positions.find((it) => it.market === market.id);
  const [size, value] = held ? [+held.size, +held.cost + +held.unrealised] : [0, 0];
  const sign = order.side === "buy" ? 1 : -1;
  const added = sign * (order.reduce_only ? Math.min(open, Math.max(-sign * size, 0)) : open);
  const [rate, total] = [+market.maintenance_margin, size + added];
  if (Math.abs(total) < +market.lot / 2) return undefined;

  const feeName = order.trigger ? "taker_fee" : "maker_fee";
  const fee =
    Math.abs(added) * price * Math.min(+market[feeName], +(account.fee_tier ?? market)[feeName]);
  const otherMaintenance = +account.margin.maintenance - Math.abs(value) * rate;
  const equityAtZero = +account.margin.equity - value - added * price - fee;
  const mark = (otherMaintenance - equityAtZero) / (total - Math.abs(total) * rate);
  return mark > 0 ? mark : undefined;
}

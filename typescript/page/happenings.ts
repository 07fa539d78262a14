/** Words for what the venue has done to an account that its trader did not ask for just then. */

import type { AssetId, Event, Fill, MarketId, OrderChange, SeizureReason } from "../src/index.js";
import type { Desk } from "./desk.js";
import * as format from "./format.js";

export interface Happening {
  title: string;
  text: string;
  /** Whether it took collateral, a position or money. */
  isForced: boolean;
  /** In fees and other charges, in dollars. A loss on the position is not among them. */
  cost?: number;
}

type Names = Pick<Desk, "marketOf" | "assetName">;

const WHY_SEIZED: Record<SeizureReason, string> = {
  breach: "equity fell below maintenance margin",
  release: "a release pays what is owed first",
  lapse: "its lien was not renewed",
  settlement: "settlement collects what is owed",
  pool_short: "the venue needed it to pay others",
  chosen: "you chose to pay from it",
  held: "its price is in doubt, so it is held until that is known",
};

const WHY_CLOSED: Record<Exclude<Fill["kind"], "order">, string> = {
  liquidation: "equity was below maintenance margin",
  takeover: "equity was below maintenance margin, and the book could not take it",
  lapse: "it depended on a lien that was not renewed",
  deleverage: "a bankrupt account on the other side had to be closed",
  delisting: "its market was delisted",
};

const WHY_OWN_DELEVERAGE =
  "your account could not margin it, and neither the book nor the fund could take it";

/** The changes that end an order without its trader's asking. */
const WHY_ENDED: Partial<Record<OrderChange, string>> = {
  self_trade: "it would have traded with your own order",
  margin_short: "the account lacked the margin for it",
  link_stale: "the link to its collateral was stale",
  nothing_to_reduce: "there was no position to reduce",
  outside_band: "its price was too far from the mark",
  open_interest_cap: "the market's open interest was at its cap",
  dead_mans_switch: "the dead-man's switch fired",
  liquidation: "the account was being liquidated",
  prices_stale: "prices were stale",
  match_limit: "it met too many orders at once",
  would_cross: "it was post-only, and would have filled",
  delisted: "its market was delisted",
  expired: "its time ran out",
  protection: "its group's protection tripped",
  other_leg_filled: "the other leg of its bracket filled",
};

export function whyEnded(change: OrderChange | null | undefined): string | undefined {
  return change ? WHY_ENDED[change] : undefined;
}

/** The part of a seizure's worth that paid no debt, if the price that it was taken at is known. */
function conversionFee({ seizure, figures }: Extract<Event, { type: "seizure" }>) {
  const price = figures?.assets.find((it) => it.asset === seizure.asset)?.price;
  return price && seizure.reason !== "held" ? +seizure.amount * +price - +seizure.value : undefined;
}

/** Nothing, for an event that is not worth telling. */
export function happeningOf(event: Event, { marketOf, assetName }: Names): Happening | undefined {
  const units = (amount: string, asset: AssetId) => `${format.units(amount)} ${assetName(asset)}`;
  const sized = (size: string, market: MarketId) =>
    `${format.amount(format.unsigned(size))} ${marketOf(market)?.name ?? `in market ${market}`}`;
  const forced = (title: string, text: string, cost?: number) => ({
    title,
    text,
    cost,
    isForced: true,
  });
  const told = (title: string, text: string) => ({ title, text, isForced: false });
  switch (event.type) {
    case "breach": {
      const [equity, needed] = [event.figures?.equity, event.figures?.requirement].map(
        format.dollars,
      );
      const figures = event.figures
        ? `Equity of ${equity} was below ${needed}`
        : "Equity was too low";
      return forced("Breach", `${figures}, so liquidation began.`);
    }
    case "seizure": {
      const { amount, asset, lien, value, reason } = event.seizure;
      const paid = +value ? ` It paid ${format.dollars(value)} that you owed.` : "";
      const text = `${units(amount, asset)} of lien ${lien}, because ${WHY_SEIZED[reason]}.${paid}`;
      return { ...forced("Seized", text, conversionFee(event)), isForced: reason !== "chosen" };
    }
    case "seizure_settled": {
      const { amount, asset, value } = event.seizure;
      const text = `${units(amount, asset)} was not taken, so ${format.dollars(value)} is owed again.`;
      return event.executed ? undefined : forced("Seizure reversed", text);
    }
    case "held_settled": {
      const [kept, returned] = [event.kept, event.returned].map((it) => units(it, event.asset));
      return told(
        "Held units settled",
        `${kept} is kept, and ${returned} comes back as free funds.`,
      );
    }
    case "claim": {
      const text = `${units(event.amount, event.claim.asset)} of lien ${event.claim.lien} no longer counts as margin, and comes back as free funds.`;
      return event.change === "lapsed" && +event.amount ? forced("Lien lapsed", text) : undefined;
    }
    case "cash": {
      const text = `${format.dollars(-Number(event.change))} of your gains went to cover the venue's deficit.`;
      const isTaken = event.reason.type === "write_down" && +event.change < 0;
      return isTaken ? forced("Written down", text, -Number(event.change)) : undefined;
    }
    case "fill": {
      const { kind, size, market, price, realised, fee } = event.fill;
      const trade = `${+size < 0 ? "Sold" : "Bought"} ${sized(size, market)} at ${format.price(price, marketOf(market))}`;
      if (kind === "order") return told("Order filled", `${trade}.`);
      const why =
        kind === "deleverage" && !event.fill.maker ? WHY_OWN_DELEVERAGE : WHY_CLOSED[kind];
      const text = `${trade}, because ${why}. That realised ${format.gain(realised)}.`;
      // The other side of a forced trade may be an ordinary order of this account's.
      return event.fill.maker && event.fill.order != null
        ? told("Order filled", `${trade}.`)
        : forced("Position closed", text, +fee);
    }
    case "order": {
      const [{ side, market, trigger }, why] = [event.order.order, whyEnded(event.change)];
      const name = `Your ${side} ${trigger ? format.words(trigger.type) : "order"} in ${marketOf(market)?.name ?? `market ${market}`}`;
      if (event.change === "triggered") return told("Order fired", `${name} reached its trigger.`);
      return why && !+event.order.order.size
        ? {
            title: "Order cancelled",
            text: `${name} ended, because ${why}.`,
            isForced: event.change === "liquidation",
          }
        : undefined;
    }
    default:
      return undefined;
  }
}

/** The form for a new order, with the venue's preview of it. */

import { useEffect, useState } from "preact/hooks";
import { messageOf } from "../src/errors.js";
import {
  type Market,
  type NewOrder,
  type OrderOptions,
  type Price,
  type Side,
  type Trigger,
  orders,
} from "../src/index.js";
import { randomHex } from "../src/values.js";
import { useDesk } from "./desk.js";
import * as format from "./format.js";
import { liquidationPriceOnceFilled } from "./liquidation.js";
import { usePolled } from "./live.js";
import { describe, withMarketNames } from "./outcomes.js";
import { Choice, Field, Figures, Panel } from "./parts.js";

const TYPES = { market: "Market", limit: "Limit", stop: "Stop", take_profit: "Take profit" };
const SIDES = { buy: "Buy", sell: "Sell" };
/** A stop is for a fast market, so it may go further from the mark than other market orders. */
const SLIPPAGE = {
  market: orders.MARKET_SLIPPAGE,
  take_profit: orders.MARKET_SLIPPAGE,
  stop: orders.STOP_SLIPPAGE,
};

type Order = NewOrder & OrderOptions;

interface Draft {
  type: keyof typeof TYPES;
  side: Side;
  size: string;
  price: string;
  trigger: string;
  takeProfit: string;
  stopLoss: string;
  /** Until the trader sets it, only stops and take-profits are reduce-only. */
  reduceOnly?: boolean;
  postOnly: boolean;
}

const BLANK: Draft = {
  type: "market",
  side: "buy",
  size: "",
  price: "",
  trigger: "",
  takeProfit: "",
  stopLoss: "",
  postOnly: false,
};

const isHeld = (type: Draft["type"]) => type === "stop" || type === "take_profit";

/** Such a trigger would trade at once, which is seldom what its author meant. */
export function requireNotReached(
  side: Side,
  trigger: Trigger,
  mark: Price | null | undefined,
): void {
  const firesBelow = (trigger.type === "stop") === (side === "sell");
  if (mark && (firesBelow ? +mark <= +trigger.mark : +mark >= +trigger.mark)) {
    const where = firesBelow ? "below" : "above";
    throw new RangeError(
      `It would fire at once. A ${side} ${format.words(trigger.type)} goes ${where} the mark.`,
    );
  }
}

/** The venue's preview says whether each level is on the right side of the entry. */
function bracketOf({ takeProfit, stopLoss, reduceOnly }: Draft, market: Market): Order["bracket"] {
  if (reduceOnly || !(takeProfit || stopLoss)) return undefined;
  const level = (name: string, typed: string) =>
    typed ? format.parseTyped(name, typed, market.tick) : null;
  return {
    take_profit: level("Take-profit", takeProfit),
    stop_loss: level("Stop-loss", stopLoss),
    slippage: SLIPPAGE.stop,
  };
}

function orderOf(draft: Draft, market: Market, mark: Price | null | undefined): Order {
  const { type, side, reduceOnly, postOnly } = draft;
  const common = {
    market: market.id,
    side,
    size: format.parseTyped("Size", draft.size, market.lot),
    reduce_only: reduceOnly,
    bracket: bracketOf(draft, market),
  };
  if (type === "limit") {
    const price = format.parseTyped("Price", draft.price, market.tick);
    return { ...common, kind: { type: postOnly ? "post_only" : "limit", price } };
  }
  const trigger =
    type === "market"
      ? null
      : { type, mark: format.parseTyped("Trigger", draft.trigger, market.tick) };
  if (trigger) requireNotReached(side, trigger, mark);
  return { ...common, kind: { type: "market", slippage: SLIPPAGE[type] }, trigger };
}

export function Ticket({ market, picked }: { market: Market; picked?: { price: Price } }) {
  const { session, sender, prices, approvedUntil } = useDesk();
  const [typed, setDraft] = useState(BLANK);
  const draft = { ...typed, reduceOnly: typed.reduceOnly ?? isHeld(typed.type) };
  const edit = (change: Partial<Draft>) => setDraft((it) => ({ ...it, ...change }));
  useEffect(() => picked && edit({ type: "limit", price: picked.price }), [picked]);

  const { type, side } = draft;
  const mark = prices.value?.marks.get(market.id);
  let order: Order | undefined, mistake: string | undefined;
  try {
    const isFilledIn =
      draft.size && (type === "market" || (isHeld(type) ? draft.trigger : draft.price));
    order = isFilledIn ? orderOf(draft, market, mark) : undefined;
  } catch (error) {
    mistake = messageOf(error);
  }

  const title = `${SIDES[side]} ${market.name}`;
  const submit = (event: Event) => {
    event.preventDefault();
    if (!order) return;
    // A second click must not repeat an order, least of all one whose outcome is unknown.
    edit({ size: "" });
    // The history can find it by this id, once the ledger has forgotten its result.
    const named = orders.place({ ...order, client_id: randomHex(16) });
    sender.send(title, async () => describe(await session.client.order(named), market, order.size));
  };
  const check = (label: string, name: "reduceOnly" | "postOnly") => (
    <label>
      <input
        type="checkbox"
        checked={draft[name]}
        onChange={() => edit({ [name]: !draft[name] })}
      />{" "}
      {label}
    </label>
  );
  const choose = (next: Draft["type"]) => {
    const becomesHeld = isHeld(next) && !isHeld(type);
    edit({
      type: next,
      reduceOnly: becomesHeld ? typed.reduceOnly || undefined : typed.reduceOnly,
    });
  };
  const head = <Choice label="Type" options={TYPES} value={type} onChange={choose} />;
  return (
    <Panel title="New order" area="ticket" head={head}>
      <form onSubmit={submit}>
        <Choice
          label="Side"
          look="sides"
          options={SIDES}
          value={side}
          onChange={(side) => edit({ side })}
        />
        {type === "limit" && (
          <Field
            label="Price"
            unit="USD"
            value={draft.price}
            onInput={(price) => edit({ price })}
          />
        )}
        {isHeld(type) && (
          <Field
            label="Trigger"
            unit="USD"
            value={draft.trigger}
            onInput={(trigger) => edit({ trigger })}
          />
        )}
        <Field
          label="Size"
          unit={market.name}
          value={draft.size}
          onInput={(size) => edit({ size })}
        />
        {!draft.reduceOnly && (
          <>
            <Field
              label="Take-profit"
              unit="USD"
              value={draft.takeProfit}
              onInput={(takeProfit) => edit({ takeProfit })}
            />
            <Field
              label="Stop-loss"
              unit="USD"
              value={draft.stopLoss}
              onInput={(stopLoss) => edit({ stopLoss })}
            />
          </>
        )}
        <div class="checks">
          {check("Reduce only", "reduceOnly")}
          {type === "limit" && check("Post only", "postOnly")}
        </div>
        <button
          class={`primary for-${side}`}
          disabled={!order || !approvedUntil || sender.isBusy(title)}
        >
          {sender.isBusy(title) ? "Sending…" : approvedUntil ? title : "Set up to trade"}
        </button>
        {mistake && (
          <p role="alert" class="sell">
            {mistake}
          </p>
        )}
        <Estimate
          market={market}
          order={order}
          slippage={type === "limit" ? undefined : SLIPPAGE[type]}
        />
      </form>
    </Panel>
  );
}

function Estimate({
  market,
  order,
  slippage,
}: {
  market: Market;
  order?: Order;
  slippage?: string;
}) {
  const { session, prices, account, revision, marketOf } = useDesk();
  const source = session.account && JSON.stringify(order);
  const { value: preview, trouble: unread } = usePolled(
    source,
    () => session.client.preview([orders.place(order!)], { brief: true }),
    2_000,
    revision,
  );
  const result = preview?.done?.type === "traded" ? preview.done.results[0] : undefined;
  const refusal = (result?.type === "refused" ? result.refusal : preview?.refusal) as
    { message?: string } | undefined;
  const after = refusal ? undefined : preview?.after;
  const price =
    order &&
    ("price" in order.kind
      ? order.kind.price
      : (order.trigger?.mark ?? prices.value?.marks.get(market.id)));
  const trouble = unread ?? (order && (prices.trouble ?? account.trouble));
  const open = result?.type === "placed" ? +result.open : 0;
  const liquidation =
    after && order && open
      ? liquidationPriceOnceFilled(after, market, order, open, Number(price))
      : after?.positions.find((it) => it.market === market.id)?.liquidation_price;
  const withinBand = (rate: string) => format.percent(Math.min(+rate, +market.band));
  const fee = (name: "taker_fee" | "maker_fee") =>
    format.percent(Math.min(+market[name], +(account.value?.fee_tier ?? market)[name]));
  return (
    <>
      {refusal && (
        <p role="alert" class="warn">
          It would be refused: {withMarketNames(refusal.message ?? "", marketOf)}
        </p>
      )}
      {trouble && <p class="warn">Not current: {trouble}</p>}
      <Figures
        isStale={!!trouble}
        of={{
          "Order value": format.dollars(order && price && Number(price) * Number(order.size)),
          "Free margin after": format.dollars(after?.margin.free),
          [open ? "Liquidation price once filled" : "Liquidation price"]: format.price(
            liquidation,
            market,
          ),
          ...(slippage && { "Slippage limit": withinBand(slippage) }),
          ...(order?.bracket && { "Exit slippage limit": withinBand(order.bracket.slippage) }),
          "Taker / maker fee": `${fee("taker_fee")} / ${fee("maker_fee")}`,
        }}
      />
    </>
  );
}

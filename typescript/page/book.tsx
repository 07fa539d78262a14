/** One market's book and latest trades. */

import { useMemo, useState } from "preact/hooks";
import type { Book as BookView, Level, Market, Price, Side, Size, Trade } from "../src/index.js";
import { useDesk } from "./desk.js";
import * as format from "./format.js";
import { type Live, useFeed } from "./live.js";
import { Choice, Panel } from "./parts.js";

const DEPTH = 8;
const TRADES_SHOWN = 2 * DEPTH + 1;

type Sizes = Record<Side, Map<Price, Size>>;

interface Props {
  market: Market;
  onPick: (price: Price) => void;
}

export function Book({ market, onPick }: Props) {
  const { client } = useDesk().session;
  const [tab, setTab] = useState<"book" | "trades">("book");
  const topicIf = (type: typeof tab) => (tab === type ? { type, market: market.id } : undefined);
  const sizesOf = (levels: Level[]) => new Map(levels.map((it) => [it.price, it.size]));
  const book = useFeed<Sizes>(
    client,
    topicIf("book"),
    ({ value }) => ({
      buy: sizesOf((value as BookView).bids),
      sell: sizesOf((value as BookView).asks),
    }),
    (sizes, event) => {
      if (event.type !== "level") return;
      if (Number(event.size)) sizes[event.side].set(event.price, event.size);
      else sizes[event.side].delete(event.price);
    },
  );
  const trades = useFeed(
    client,
    topicIf("trades"),
    ({ value }) => (value as Trade[]).slice(-TRADES_SHOWN),
    (trades, event, { stamp }) => {
      if (event.type === "trade" && trades.push({ ...event, stamp }) > TRADES_SHOWN) trades.shift();
    },
  );
  const head = (
    <Choice
      label="Show"
      options={{ book: "Book", trades: "Trades" }}
      value={tab}
      onChange={setTab}
    />
  );
  return (
    <Panel title="Book" area="book" head={head} trouble={book.trouble ?? trades.trouble}>
      <div class="level quiet">
        <span>Price</span>
        <span>Size</span>
        <span>{tab === "book" ? "Total" : "Time"}</span>
      </div>
      {book.value && <Levels book={book} market={market} onPick={onPick} />}
      {trades.value?.length === 0 && <p class="empty">No trades yet</p>}
      {trades.value?.toReversed().map((it) => (
        <div class="level">
          <span class={it.side}>{format.price(it.price, market)}</span>
          <span>{format.size(it.size, market)}</span>
          <span class="quiet">{format.clockTime(it.stamp)}</span>
        </div>
      ))}
    </Panel>
  );
}

/** The best levels of one side, each with the sum of sizes so far. */
function best(sizes: Sizes, side: Side): (Level & { total: number })[] {
  const sign = side === "buy" ? -1 : 1;
  const levels = Array.from(sizes[side], ([price, size]) => ({
    price,
    size,
    rank: sign * Number(price),
  }));
  let total = 0;
  return levels
    .sort((a, b) => a.rank - b.rank)
    .slice(0, DEPTH)
    .map((it) => ({ ...it, total: (total += Number(it.size)) }));
}

function Levels({ book, market, onPick }: Props & { book: Live<Sizes> }) {
  const levels = useMemo(
    () => ({ buy: best(book.value!, "buy"), sell: best(book.value!, "sell") }),
    [book],
  );
  const deepest = Math.max(...[...levels.buy, ...levels.sell].map((it) => it.total));
  const [[bid], [ask]] = [levels.buy, levels.sell];
  const rows = (side: Side) => (
    <div class={`levels of-${side}`} role="group" aria-label={side === "buy" ? "Bids" : "Asks"}>
      {levels[side].map(({ price, size, total }) => (
        <button
          class="level"
          style={{ "--depth": `${(100 * total) / deepest}%` }}
          onClick={() => onPick(price)}
        >
          <span class={side}>{format.price(price, market)}</span>
          <span>{format.size(size, market)}</span>
          <span>{format.size(total, market)}</span>
        </button>
      ))}
    </div>
  );
  return (
    <>
      {rows("sell")}
      <p class="spread">
        Spread {format.price(ask && bid && Number(ask.price) - Number(bid.price), market)}
      </p>
      {rows("buy")}
    </>
  );
}

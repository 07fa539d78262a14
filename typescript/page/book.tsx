/** One market's book and latest trades. */

import { useState } from "preact/hooks";
import type { Book as BookView, Level, Market, Price, Side, Trade } from "../src/index.js";
import { useDesk } from "./desk.js";
import * as format from "./format.js";
import { useFeed } from "./live.js";
import { Choice, Panel } from "./parts.js";

const DEPTH = 8;
/** The fewest that a gateway offers of at least `DEPTH`. */
const FEED_LEVELS = 10;
const TRADES_SHOWN = 2 * DEPTH + 1;

interface Props {
  market: Market;
  onPick: (price: Price) => void;
}

export function Book({ market, onPick }: Props) {
  const { client } = useDesk().session;
  const [tab, setTab] = useState<"book" | "trades">("book");
  const book = useFeed(
    client,
    tab === "book" ? { type: "depth", market: market.id, levels: FEED_LEVELS } : undefined,
    ({ value }) => value as BookView,
  );
  const trades = useFeed(
    client,
    tab === "trades" ? { type: "trades", market: market.id } : undefined,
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
      {book.value && <Levels book={book.value} market={market} onPick={onPick} />}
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
function best(levels: Level[]): (Level & { total: number })[] {
  let total = 0;
  return levels.slice(0, DEPTH).map((it) => ({ ...it, total: (total += Number(it.size)) }));
}

function Levels({ book, market, onPick }: Props & { book: BookView }) {
  const levels = { buy: best(book.bids), sell: best(book.asks) };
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

/** Tells the trader, as it happens, what the account's feed brings that no command of theirs answers. */

import { useRef, useState } from "preact/hooks";
import type { Event, OrderId } from "../src/index.js";
import { useDesk } from "./desk.js";
import { happeningOf } from "./happenings.js";

const SHOWN_MS = 8_000;
const SHOWN_MAX = 3;
const NO_NAMES = { marketOf: () => undefined, assetName: String };

export interface News {
  events: Event[];
  /** Grows with each event that took something, which the history will then have. */
  losses: number;
  hear: (event: Event) => void;
  hide: (event: Event) => void;
}

export function useNews(): News {
  const [, redraw] = useState<object>();
  const fired = useRef(new Set<OrderId>()).current;
  const news = useRef<News>({
    events: [],
    losses: 0,
    hear(event) {
      if (event.type === "order" && event.change === "triggered") fired.add(event.order.id);
      // A taker's fill is in its command's result, unless a trigger sent it.
      if (event.type === "fill" && event.fill.kind === "order" && !event.fill.maker)
        if (!fired.has(event.fill.order!)) return;
      // An order's last event may come before its fill.
      if (event.type === "order" && !+event.order.order.size && fired.has(event.order.id))
        setTimeout(() => fired.delete(event.order.id));
      const happening = happeningOf(event, NO_NAMES);
      if (!happening) return;
      news.losses += Number(happening.isForced);
      news.events = [...news.events, event].slice(-SHOWN_MAX);
      // One that ends an order stays, since nothing else on the page shows that it has gone.
      if (event.type !== "order" || event.change === "triggered")
        setTimeout(() => news.hide(event), SHOWN_MS);
    },
    hide(event) {
      if (!news.events.includes(event)) return;
      news.events = news.events.filter((it) => it !== event);
      redraw({});
    },
  }).current;
  return news;
}

export function NewsList() {
  const desk = useDesk();
  return (
    <section aria-label="News" aria-live="polite">
      {desk.news.events.map((event) => {
        const { title, text, isForced } = happeningOf(event, desk)!;
        return (
          <div class={`notice ${isForced ? "sell" : event.type === "fill" ? "buy" : "warn"}`}>
            <p>
              <strong>{title}</strong> {text}
            </p>
            <button aria-label="Hide" onClick={() => desk.news.hide(event)}>
              ×
            </button>
          </div>
        );
      })}
    </section>
  );
}

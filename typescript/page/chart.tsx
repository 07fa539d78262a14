/** The mark: as candles from the gateway's history, or live since the page opened. */

import {
  AreaSeries,
  type CandlestickData,
  CandlestickSeries,
  ColorType,
  LineStyle,
  type UTCTimestamp,
  createChart,
} from "lightweight-charts";
import { useEffect, useRef, useState } from "preact/hooks";
import { type Client, type Market, type Stamp, microseconds } from "../src/index.js";
import { useDesk } from "./desk.js";
import * as format from "./format.js";
import { usePolled } from "./live.js";
import { Choice, Panel } from "./parts.js";

const INTERVALS = {
  "1s": "Live",
  "1m": "1m",
  "5m": "5m",
  "15m": "15m",
  "1h": "1h",
  "4h": "4h",
  "24h": "1d",
};
const LIVE = "1s";
/** With fewer candles than this, as on a new cluster, the chart opens live. */
const CANDLES_MIN = 10;
const ORDER_LINES_MAX = 20;

type Interval = keyof typeof INTERVALS;
type Candle = CandlestickData<UTCTimestamp>;

function colour(name: string): string {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

function startOf(interval: Interval, stamp: Stamp): UTCTimestamp {
  return ((stamp - (stamp % Number(microseconds(interval)))) / 1e6) as UTCTimestamp;
}

async function readCandles(client: Client, market: Market, interval: Interval): Promise<Candle[]> {
  const params = {
    path: { market: String(market.id) },
    query: { interval, mark: true, limit: 500 },
  };
  const { data } = await client.api.GET("/v1/markets/{market}/candles", { params });
  return data!.items.toReversed().map(({ start, open, high, low, close }) => ({
    time: startOf(interval, start),
    open: +open,
    high: +high,
    low: +low,
    close: +close,
  }));
}

function newChart(element: HTMLElement, market: Market) {
  const [line, buy, sell, accent] = ["line", "buy", "sell", "accent"].map(colour);
  const chart = createChart(element, {
    autoSize: true,
    // The logo needs an inline style, which the page's policy forbids. The footer has the notice.
    layout: {
      background: { type: ColorType.Solid, color: colour("panel") },
      textColor: colour("quiet"),
      attributionLogo: false,
    },
    localization: { locale: "en-US" },
    grid: { vertLines: { visible: false }, horzLines: { color: line } },
    rightPriceScale: { borderColor: line, entireTextOnly: true },
    timeScale: { borderColor: line, timeVisible: true, barSpacing: 12, rightOffset: 5 },
    handleScroll: { vertTouchDrag: false },
  });
  const priceFormat = {
    type: "custom" as const,
    minMove: Number(market.tick),
    formatter: (it: number) => format.price(it, market),
  };
  const candles = chart.addSeries(CandlestickSeries, {
    priceFormat,
    upColor: buy,
    downColor: sell,
    wickUpColor: buy,
    wickDownColor: sell,
    borderVisible: false,
  });
  const live = chart.addSeries(AreaSeries, {
    priceFormat,
    lineColor: accent,
    lineWidth: 2,
    topColor: `${accent}44`,
    bottomColor: `${accent}00`,
  });
  return { chart, candles, live };
}

export function Chart({ market }: { market: Market }) {
  const { session, prices, account } = useDesk();
  const element = useRef<HTMLDivElement>(null);
  const [drawn, setDrawn] = useState<ReturnType<typeof newChart>>();
  const [interval, choose] = useState<Interval>();
  const asked = interval ?? "1m";
  // Reading again after trouble fills in what the feed missed.
  const history = usePolled(
    asked === LIVE ? undefined : asked,
    () => readCandles(session.client, market, asked),
    60_000,
    Number(!prices.trouble),
  );
  const last = useRef<Candle | undefined>(undefined);

  useEffect(() => {
    const drawn = newChart(element.current!, market);
    setDrawn(drawn);
    return () => drawn.chart.remove();
  }, []);

  useEffect(() => {
    if (interval || !(history.value ?? history.trouble)) return;
    choose((history.value?.length ?? 0) < CANDLES_MIN ? LIVE : asked);
  }, [history]);

  useEffect(() => {
    drawn?.live.setData([]);
    drawn?.candles.setData(history.value ?? []);
    last.current = history.value?.at(-1);
  }, [drawn, history.value, interval]);

  const [stamp, mark] = [prices.value?.stamp, Number(prices.value?.marks.get(market.id))];
  useEffect(() => {
    if (!drawn || !stamp || !mark || !interval) return;
    const time = startOf(interval, stamp);
    if (last.current && time < last.current.time) return;
    const { open, high, low } =
      last.current?.time === time ? last.current : { open: mark, high: mark, low: mark };
    last.current = {
      time,
      open,
      high: Math.max(high, mark),
      low: Math.min(low, mark),
      close: mark,
    };
    if (interval === LIVE) drawn.live.update({ time, value: mark });
    else drawn.candles.update(last.current);
  }, [drawn, stamp, mark, interval, history.value]);

  const held = account.value?.positions.find((it) => it.market === market.id);
  const orders = account.value?.orders.filter((it) => it.order.market === market.id) ?? [];
  const levels = [
    { title: "Entry", tone: "quiet", price: Number(held?.cost) / Number(held?.size) },
    { title: "Liquidation", tone: "warn", price: Number(held?.liquidation_price) },
    ...orders.slice(0, ORDER_LINES_MAX).map(({ order: { side, size, kind, trigger } }) => ({
      title: `${side} ${size}`,
      tone: side,
      price: Number(trigger?.mark ?? ("price" in kind && kind.price)),
    })),
  ].filter((it) => it.price > 0);
  useEffect(() => {
    if (!drawn) return;
    const series = interval === LIVE ? drawn.live : drawn.candles;
    for (const it of [drawn.live, drawn.candles])
      for (const line of it.priceLines()) it.removePriceLine(line);
    for (const { tone, ...level } of levels)
      series.createPriceLine({ ...level, color: colour(tone), lineStyle: LineStyle.Dashed });
  }, [drawn, interval, JSON.stringify(levels)]);

  const head = (
    <>
      <Choice label="Interval" options={INTERVALS} value={interval} onChange={choose} />
      <span class="quiet wide-only">Mark price, UTC</span>
    </>
  );
  return (
    <Panel title="Chart" area="chart" head={head} trouble={prices.trouble ?? history.trouble}>
      <div class="canvas" ref={element} />
    </Panel>
  );
}

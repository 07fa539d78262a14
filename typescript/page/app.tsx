import { useEffect, useState } from "preact/hooks";
import type { ListedMarket, Margin as MarginView } from "../src/index.js";
import { subAccountOf } from "../src/sub-accounts.js";
import { Activity, type Tab } from "./activity.js";
import { Book } from "./book.js";
import { Chart } from "./chart.js";
import { DeskContext, useDesk, useNewDesk } from "./desk.js";
import * as format from "./format.js";
import { Liens } from "./liens.js";
import { useFeed } from "./live.js";
import { LossesBanner } from "./losses.js";
import { Alerts, Margin, isLow, ratioOf } from "./margin.js";
import { Figures } from "./parts.js";
import { Notices } from "./notices.js";
import type { Session } from "./session.js";
import { AccountMenu, Setup } from "./setup.js";
import { Ticket } from "./ticket.js";

/** The market's name is in the address, so that it can be bookmarked. */
function useHash(): string {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => addEventListener("hashchange", () => setHash(location.hash)), []);
  return hash.slice(1);
}

export function App({ session }: { session: Session }) {
  const [desk, hash] = [useNewDesk(session), useHash()];
  const [picked, setPicked] = useState<{ market: number; price: string }>();
  useEffect(() => setPicked(undefined), [hash]);
  const [tab, setTab] = useState<Tab>("positions");
  const showLosses = () => {
    setTab("losses");
    document.querySelector(".activity")?.scrollIntoView({ block: "center" });
  };
  const markets = desk.listings.value?.markets.filter((it) => it.status !== "delisted");
  const named = (it: ListedMarket) => encodeURIComponent(it.market.name).toLowerCase();
  const isolatedIn = session.account && subAccountOf(session.account)?.market;
  const usual = markets?.find((it) => it.market.id === isolatedIn) ?? markets?.[0];
  const listed = hash ? markets?.find((it) => named(it) === hash.toLowerCase()) : usual;
  if (!markets || !listed) {
    const { trouble } = desk.listings;
    // Liens age, and can be renewed, while the venue is down.
    return (
      <DeskContext.Provider value={desk}>
        <p class="splash">
          {markets?.length ? (
            <NoSuchMarket markets={markets} />
          ) : markets ? (
            "No market is open."
          ) : trouble ? (
            `Waiting for the venue: ${trouble}`
          ) : (
            "Connecting…"
          )}
        </p>
        {session.account && (markets ?? trouble) && <Liens />}
        <Notices />
      </DeskContext.Provider>
    );
  }
  const { market } = listed;
  return (
    <DeskContext.Provider value={desk}>
      <Header markets={markets} listed={listed} />
      <Setup />
      <div class="urgent">
        <Alerts />
        <LossesBanner onShow={showLosses} />
      </div>
      <main>
        <Chart key={`chart ${market.id}`} market={market} />
        <Book market={market} onPick={(price) => setPicked({ market: market.id, price })} />
        <Ticket
          key={`ticket ${market.id}`}
          market={market}
          picked={picked?.market === market.id ? picked : undefined}
        />
        {session.account && (
          <>
            <Activity tab={tab} setTab={setTab} />
            <Liens />
            <Margin />
          </>
        )}
      </main>
      <footer>
        TradingView Lightweight Charts™. Copyright © 2026 TradingView, Inc.{" "}
        <a href="https://www.tradingview.com/" rel="noreferrer">
          tradingview.com
        </a>{" "}
        · <a href="licenses.txt">Licences</a>
      </footer>
      <Notices />
    </DeskContext.Provider>
  );
}

function NoSuchMarket({ markets }: { markets: ListedMarket[] }) {
  return (
    <span>
      No open market has the name in this address. Choose one:
      {markets.map(({ market }) => (
        <span key={market.id}>
          {" "}
          <a href={`#${encodeURIComponent(market.name)}`}>{market.name}</a>
        </span>
      ))}
    </span>
  );
}

function Header({ markets, listed }: { markets: ListedMarket[]; listed: ListedMarket }) {
  const { session, prices, listings, account } = useDesk();
  // A hidden tab reads nothing, but its feeds go on.
  const topic = session.account
    ? ({ type: "margin", account: session.account } as const)
    : undefined;
  const margin = useFeed(session.client, topic, ({ value }) => value as MarginView);
  const warning = isLow(margin.value, account.value) ? "Low margin! " : "";
  const { market, status, doubt } = listed;
  const mark = format.price(prices.value?.marks.get(market.id), market);
  const isLive = !prices.trouble && !listings.trouble;
  const state = !isLive
    ? "reconnecting"
    : status !== "open"
      ? format.words(status)
      : doubt
        ? `price ${doubt.type}`
        : "live";
  // A title cannot turn grey, so it has the mark only while that is current.
  const isCurrent = isLive && !doubt;
  const title = `${warning}${isCurrent ? `${mark} ` : ""}${market.name} · Tidewater`;
  useEffect(() => void (document.title = title), [title]);
  return (
    <header class="top">
      <h1>Tidewater</h1>
      <select
        aria-label="Market"
        value={market.name}
        onChange={(event) => (location.hash = encodeURIComponent(event.currentTarget.value))}
      >
        {markets.map(({ market }) => (
          <option key={market.id} value={market.name}>
            {market.name}
          </option>
        ))}
      </select>
      <Figures
        isStale={!isLive}
        of={{
          Mark: <strong class={isLive && doubt ? "stale" : undefined}>{mark}</strong>,
          "Funding, 8 h": format.percent(listed.funding_rate),
          "Open interest": `${format.amount(listed.open_interest)} ${market.name}`,
          ...(session.account && {
            "Margin ratio": (
              <span
                class={
                  account.trouble
                    ? "stale"
                    : isLow(account.value?.margin, account.value)
                      ? "warn"
                      : undefined
                }
              >
                {format.percent(ratioOf(account.value?.margin))}
              </span>
            ),
          }),
        }}
      />
      <span role="status" class={state === "live" ? "badge buy" : "badge warn"}>
        {state}
      </span>
      <AccountMenu />
    </header>
  );
}

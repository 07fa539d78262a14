/** What all the panels share: the session, the markets, and the account. */

import { createContext } from "preact";
import { useContext, useState } from "preact/hooks";
import type {
  Account,
  AssetId,
  Keeper,
  Listings,
  Market,
  MarketId,
  Price,
  Stamp,
  Whereabouts,
} from "../src/index.js";
import { type Live, useFeed, usePolled } from "./live.js";
import { type Past, readPast } from "./losses.js";
import { type News, useNews } from "./news.js";
import { type Sender, useSender } from "./notices.js";
import type { Session } from "./session.js";

/** How many open orders are read, until the trader asks for more. */
const ORDERS_READ = 200;
/** Four times what a lien takes to read at 5 Mbit/s. */
const LIEN_PAUSE_MS = 2;

interface Prices {
  /** The venue's clock at the newest of them. */
  stamp: Stamp;
  marks: Map<MarketId, Price | null | undefined>;
}

export interface Desk {
  session: Session;
  sender: Sender;
  listings: Live<Listings>;
  prices: Live<Prices>;
  /** It has only its newest orders, oldest first. Its claims are in `collateral`. */
  account: Live<Account & { hasOlderOrders: boolean }>;
  readMoreOrders: () => void;
  collateral: Live<Whereabouts>;
  news: News;
  past: Live<Past>;
  /** Changes whenever the account may have. */
  revision: number;
  /** When this browser's approval as an agent ends, if it has one. */
  approvedUntil?: Stamp;
  marketOf: (id: MarketId) => Market | undefined;
  assetName: (id: AssetId) => string;
  /** The asset's keeper, unless its approval has ended, or signing out has deleted its key. */
  keeperOf: (asset: AssetId) => Keeper | undefined;
}

export const DeskContext = createContext<Desk | null>(null);

export function useDesk(): Desk {
  return useContext(DeskContext)!;
}

export function useNewDesk(session: Session): Desk {
  const { client, account: owner, agent } = session;
  const [sender, news] = [useSender(session), useNews()];
  const listings = usePolled("listings", () => client.listings(), 3_000);
  const prices = useFeed<Prices>(
    client,
    { type: "prices" },
    (view, { stamp }) => ({
      stamp,
      marks: new Map((view.value as Listings).markets.map((it) => [it.market.id, it.mark])),
    }),
    (prices, event, { stamp }) => {
      prices.stamp = stamp;
      if (event.type === "prices")
        for (const it of event.markets) prices.marks.set(it.market, it.price);
    },
  );
  const changed = useFeed(
    client,
    owner ? { type: "account", account: owner } : undefined,
    (_, at) => ({ began: at.number, block: at.number }),
    (last, event, at) => {
      last.block = at.number;
      news.hear(event);
    },
  );
  const revision = sender.revision + (changed.value?.block ?? 0);
  const [ordersRead, setOrdersRead] = useState(ORDERS_READ);
  // One more order shows whether there are older ones, and one claim whether there is any.
  const readAccount = async () => {
    const part = await client.accountPart({
      orders: { limit: ordersRead + 1 },
      claims: { limit: 1 },
    });
    const newest = part.orders.toSorted((a, b) => a.id - b.id).slice(-ordersRead);
    return { ...part, orders: newest, hasOlderOrders: newest.length < part.orders.length };
  };
  // Prices move margin with no event, so the account is also read on a timer.
  const account = usePolled(owner, readAccount, 1_000, revision + ordersRead);
  const collateral = usePolled(
    owner,
    () => client.collateral(),
    2_000,
    sender.revision,
    (it) => it.liens.length * LIEN_PAUSE_MS,
  );
  const past = usePolled(
    owner,
    () => readPast(client, owner!),
    60_000,
    news.losses + (changed.value?.began ?? 0),
  );
  const { asset: founding = [], later } = client.deployment;
  const assets = listings.value?.assets.map((it) => it.asset) ?? [
    ...founding,
    ...(later?.asset ?? []),
  ];
  const assetOf = (id: AssetId) => assets.find((it) => it.id === id);
  const keeperOf = (asset: AssetId) => {
    const { ledgers, keepers } = collateral.value ?? {};
    const now = ledgers?.find((it) => it.ledger === assetOf(asset)?.ledger)?.at?.stamp ?? 0;
    const keeper = keepers?.find((it) => it.asset === asset && it.until > now);
    return keeper && !session.formerAgents.includes(keeper.key) ? keeper : undefined;
  };
  const now = prices.value?.stamp ?? 0;
  return {
    session,
    sender,
    listings,
    prices,
    account,
    readMoreOrders: () => setOrdersRead(2 * ordersRead),
    collateral,
    news,
    past,
    revision,
    approvedUntil: account.value?.agents.find((it) => it.key === agent && it.until > now)?.until,
    marketOf: (id) => listings.value?.markets.find((it) => it.market.id === id)?.market,
    assetName: (id) => assetOf(id)?.name ?? `asset ${id}`,
    keeperOf,
  };
}

/** What all the panels share: the session, the markets, and the account. */

import { createContext } from "preact";
import { useContext } from "preact/hooks";
import type {
  Account,
  Listings,
  Market,
  MarketId,
  Price,
  Stamp,
  Whereabouts,
} from "../src/index.js";
import { type Live, useFeed, usePolled } from "./live.js";
import { type Sender, useSender } from "./notices.js";
import type { Session } from "./session.js";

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
  account: Live<Account>;
  collateral: Live<Whereabouts>;
  /** Changes whenever the account may have. */
  revision: number;
  /** When this browser's approval as an agent ends, if it has one. */
  approvedUntil?: Stamp;
  marketOf: (id: MarketId) => Market | undefined;
}

export const DeskContext = createContext<Desk | null>(null);

export function useDesk(): Desk {
  return useContext(DeskContext)!;
}

export function useNewDesk(session: Session): Desk {
  const { client, account: owner, agent } = session;
  const sender = useSender(session);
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
    (_, at) => ({ block: at.number }),
    (last, _, at) => (last.block = at.number),
  );
  const revision = sender.revision + (changed.value?.block ?? 0);
  // Prices move margin with no event, so the account is also read on a timer.
  const account = usePolled(owner, () => client.account(), 1_000, revision);
  const collateral = usePolled(owner, () => client.collateral(), 2_000, sender.revision);
  const now = prices.value?.stamp ?? 0;
  return {
    session,
    sender,
    listings,
    prices,
    account,
    collateral,
    revision,
    approvedUntil: account.value?.agents.find((it) => it.key === agent && it.until > now)?.until,
    marketOf: (id) => listings.value?.markets.find((it) => it.market.id === id)?.market,
  };
}

/** The account's latest orders that have ended, and how each did. */

import { body } from "../src/gateways.js";
import { useDesk } from "./desk.js";
import * as format from "./format.js";
import { whyEnded } from "./happenings.js";
import { usePolled } from "./live.js";
import { MarketLink, Table } from "./parts.js";

const ORDERS_MAX = 200;

export function FinishedOrders() {
  const { session, marketOf, revision } = useDesk();
  const params = { path: { account: session.account! }, query: { limit: ORDERS_MAX } };
  const read = () =>
    body(session.client.api.GET("/v1/accounts/{account}/orders/finished", { params }));
  const { value, trouble } = usePolled("finished orders", read, 10_000, revision);
  if (trouble) return <p class="note warn">Past orders cannot be read: {trouble}</p>;
  return (
    <>
      <Table
        rows={value?.items}
        id={(it) => it.id}
        whenEmpty="No past orders"
        columns={{
          Market: ({ order }) => <MarketLink id={order.market} />,
          Order: ({ order }) => (
            <span class={order.side}>
              {order.side === "buy" ? "Buy" : "Sell"} {format.amount(order.size)}
            </span>
          ),
          Type: ({ order }) => format.words((order.trigger ?? order.kind).type),
          Filled: (it) => format.amount(it.filled),
          Average: ({ filled, notional, order }) =>
            format.price(+filled ? Math.abs(+notional) / +filled : null, marketOf(order.market)),
          Outcome: ({ status, change }) => (
            <span class="prose">
              {whyEnded(change) ? `${status}, because ${whyEnded(change)}` : status}
            </span>
          ),
          Time: (it) => format.dateTime(it.updated),
        }}
      />
      {value?.next != null && (
        <p class="note">
          These are the latest. <code>tidewater orders</code> has older ones.
        </p>
      )}
    </>
  );
}

/** The account's positions, open orders and latest fills, beside the tabs of its past. */

import { useState } from "preact/hooks";
import {
  type OpenOptions,
  type OpenOrder,
  type Position,
  decimal,
  millionths,
  orders,
} from "../src/index.js";
import { isHistoryOnly } from "../src/gateways.js";
import { randomHex } from "../src/values.js";
import { Amendment } from "./amendment.js";
import { useDesk } from "./desk.js";
import { FinishedOrders } from "./finished-orders.js";
import * as format from "./format.js";
import { usePolled } from "./live.js";
import { Losses } from "./losses.js";
import { type Outcome, describe } from "./outcomes.js";
import { Choice, MarketLink, Panel, Table } from "./parts.js";
import { SteadyButton } from "./steady-button.js";

const FILLS_MAX = 200;

const TABS = {
  positions: Positions,
  orders: Orders,
  fills: Fills,
  past: FinishedOrders,
  losses: Losses,
};
export type Tab = keyof typeof TABS;

export function Activity({ tab, setTab }: { tab: Tab; setTab: (tab: Tab) => void }) {
  const { value, trouble } = useDesk().account;
  const counted = (name: string, list?: unknown[], hasMore?: boolean) =>
    list?.length ? `${name} (${list.length}${hasMore ? "+" : ""})` : name;
  const tabs = {
    positions: counted("Positions", value?.positions),
    orders: counted("Open orders", value?.orders, value?.hasOlderOrders),
    fills: "Fills",
    past: "Order history",
    losses: "Seized and closed",
  };
  const Shown = TABS[tab];
  return (
    <Panel
      title="Activity"
      area="activity"
      trouble={trouble}
      head={<Choice label="Show" options={tabs} value={tab} onChange={setTab} />}
    >
      <Shown />
    </Panel>
  );
}

/** A button that sends one instruction as the account's agent. */
function Command({
  label,
  title,
  run,
}: {
  label: string;
  title: string;
  run: () => Promise<string | Outcome>;
}) {
  const { sender, approvedUntil } = useDesk();
  return (
    <SteadyButton
      label={label}
      disabled={!approvedUntil || sender.isBusy(title)}
      onClick={() => sender.send(title, run)}
    />
  );
}

function Positions() {
  const { session, account, marketOf } = useDesk();
  const close = async ({ market, size }: Position): Promise<string | Outcome> => {
    const whole = format.unsigned(size);
    const order = orders.market(market, Number(size) < 0 ? "buy" : "sell", whole, {
      reduce_only: true,
      client_id: randomHex(16),
    });
    const result = await session.client.order(order);
    const text = describe(result, marketOf(market), whole);
    const left = result.type === "placed" ? millionths(whole) - millionths(result.filled) : 0n;
    if (!left) return text;
    // Something else may have closed the rest meanwhile.
    const held = (await session.client.accountPart().catch(() => undefined))?.positions;
    const open = held ? held.find((it) => it.market === market)?.size : decimal(left);
    return open
      ? { tone: "warn", text: `${text} ${format.amount(format.unsigned(open))} is still open.` }
      : text;
  };
  return (
    <Table
      rows={account.value?.positions}
      id={(it) => it.market}
      whenEmpty="No positions"
      columns={{
        Market: (it) => <MarketLink id={it.market} />,
        Size: ({ size }) => (
          <span class={format.toneOf(size)}>
            {Number(size) < 0 ? "Short" : "Long"} {format.amount(format.unsigned(size))}
          </span>
        ),
        Entry: (it) => format.price(+it.cost / +it.size, marketOf(it.market)),
        // From the same answer as the result, so that the two agree.
        Mark: (it) => format.price((+it.cost + +it.unrealised) / +it.size, marketOf(it.market)),
        Unrealised: (it) => (
          <span class={format.toneOf(it.unrealised)}>{format.gain(it.unrealised)}</span>
        ),
        Funding: (it) => format.gain(it.funding),
        Liquidation: (it) => format.price(it.liquidation_price, marketOf(it.market)),
        "": (it) => (
          <Command
            label="Close"
            title={`Close ${marketOf(it.market)?.name}`}
            run={() => close(it)}
          />
        ),
      }}
    />
  );
}

function optionWords({ entry, options: { bracket, trail, expires_at, group } }: OpenOptions) {
  return [
    entry != null && "bracket",
    bracket?.take_profit && `take-profit ${format.amount(bracket.take_profit)}`,
    bracket?.stop_loss && `stop-loss ${format.amount(bracket.stop_loss)}`,
    trail && `trails by ${format.percent(trail)}`,
    expires_at && `until ${format.dateTime(expires_at)}`,
    group != null && `group ${group}`,
  ];
}

function Orders() {
  const { session, account, marketOf, approvedUntil, readMoreOrders } = useDesk();
  const [amended, setAmended] = useState<OpenOrder>();
  const cancel = async (id?: number) =>
    describe(await session.client.order(id === undefined ? orders.cancelAll() : orders.cancel(id)));
  const optionsOf = new Map(account.value?.order_options?.map((it) => [it.order, optionWords(it)]));
  const terms = ({ id, order }: OpenOrder) => [
    format.words((order.trigger ?? order.kind).type),
    order.reduce_only && "reduce only",
    account.value?.fired.includes(id) && "fired",
    ...(optionsOf.get(id) ?? []),
  ];
  // Oldest first, so that the quotes of a program move no order that was there before them.
  const open = account.value?.orders;
  return (
    <>
      {/* Above the rows, it stays still while orders come and go. */}
      {open && open.length > 0 && (
        <p class="buttons">
          <Command label="Cancel all" title="Cancel all" run={() => cancel()} />{" "}
          {account.value?.hasOlderOrders && (
            <button onClick={readMoreOrders}>Read older orders</button>
          )}
        </p>
      )}
      <Table
        rows={open}
        id={(it) => it.id}
        whenEmpty="No open orders"
        columns={{
          Market: ({ order }) => <MarketLink id={order.market} />,
          Left: ({ order }) => (
            <span class={order.side}>
              {order.side === "buy" ? "Buy" : "Sell"} {format.amount(order.size)}
            </span>
          ),
          Price: ({ order: { kind, market } }) =>
            "price" in kind ? format.price(kind.price, marketOf(market)) : "market",
          Trigger: ({ order }) => format.price(order.trigger?.mark, marketOf(order.market)),
          Type: (it) => terms(it).filter(Boolean).join(", "),
          "": (it) => (
            <>
              <button disabled={!approvedUntil} onClick={() => setAmended(it)}>
                Amend
              </button>{" "}
              <Command label="Cancel" title={`Cancel order ${it.id}`} run={() => cancel(it.id)} />
            </>
          ),
        }}
      />
      {amended && <Amendment open={amended} onClose={() => setAmended(undefined)} />}
    </>
  );
}

function Fills() {
  const { session, marketOf, revision } = useDesk();
  const read = async () => {
    const params = { path: { account: session.account! }, query: { limit: FILLS_MAX } };
    const { data, response } = await session.client.api.GET("/v1/accounts/{account}/fills", {
      params,
    });
    const isPartial = isHistoryOnly(response) || data!.coverage.some((it) => it.gaps.length);
    const fills = data!.items.flatMap(({ event, id, stamp, undone }) =>
      event.type === "fill" && !undone ? { ...event.fill, id, stamp } : [],
    );
    return { fills, isPartial, hasOlder: data!.next != null };
  };
  const { value, trouble } = usePolled("fills", read, 10_000, revision);
  if (trouble) return <p class="note warn">Fills cannot be read: {trouble}</p>;
  return (
    <>
      {value?.isPartial && (
        <p class="note warn">This gateway's history is incomplete, so fills may be missing.</p>
      )}
      <Table
        rows={value?.fills}
        id={(it) => it.id}
        whenEmpty="No fills"
        columns={{
          Market: (it) => <MarketLink id={it.market} />,
          Size: ({ size }) => (
            <span class={format.toneOf(size)}>
              {Number(size) < 0 ? "Sold" : "Bought"} {format.amount(format.unsigned(size))}
            </span>
          ),
          Price: (it) => format.price(it.price, marketOf(it.market)),
          Type: (it) => (it.order == null ? it.kind : it.maker ? "maker" : "taker"),
          Realised: (it) => (
            <span class={format.toneOf(it.realised)}>{format.gain(it.realised)}</span>
          ),
          Fee: (it) => format.dollars(it.fee),
          Time: (it) => format.dateTime(it.stamp),
        }}
      />
      {value?.hasOlder && (
        <p class="note">
          These are the latest fills. <code>tidewater statement</code> has all of them.
        </p>
      )}
    </>
  );
}

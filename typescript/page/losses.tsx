/** What was seized, closed or cancelled, why, and what that cost. It comes from the gateway's history. */

import { useState } from "preact/hooks";
import { body } from "../src/gateways.js";
import type { Client, Event, Key, Kind, Stamp } from "../src/index.js";
import { type Desk, useDesk } from "./desk.js";
import * as format from "./format.js";
import { happeningOf } from "./happenings.js";
import { Table } from "./parts.js";

/** How many of the newest entries of each kind are looked at. */
const LIMIT = 100;
const KINDS: Kind[] = ["breach", "seizure", "lien", "cash"];

export interface Past {
  /** Newest first. */
  entries: { id: string; stamp: Stamp; event: Event }[];
  /** Whether there may be others. */
  isPartial: boolean;
}

export async function readPast(client: Client, account: Key): Promise<Past> {
  const params = <Query,>(query: Query) => ({
    params: { path: { account }, query: { limit: LIMIT, ...query } },
  });
  // These two wait until the history is current, and the others do not.
  const [fills, ended] = await Promise.all([
    body(client.api.GET("/v1/accounts/{account}/fills", params({}))),
    body(client.api.GET("/v1/accounts/{account}/orders/finished", params({}))),
  ]);
  const read = (kind: Kind) =>
    body(client.api.GET("/v1/accounts/{account}/history", params({ kind })));
  const pages = [fills, ...(await Promise.all(KINDS.map(read)))];
  const stored = pages.flatMap((it) => it.items).filter((it) => !it.undone);
  const cancelled = ended.items.flatMap(({ id, order, change, updated: stamp }) => {
    if (!change) return [];
    const event: Event = {
      type: "order",
      account,
      change,
      order: { id, order: { ...order, size: "0" } },
    };
    return { id: `order ${id}`, stamp, event };
  });
  const entries = stored.sort((a, b) => b.id - a.id).map((it) => ({ ...it, id: String(it.id) }));
  return {
    entries: [...entries, ...cancelled].sort((a, b) => b.stamp - a.stamp),
    isPartial: [...pages, ended].some(
      (it) => it.next != null || it.coverage.some((it) => it.gaps.length),
    ),
  };
}

function lossesIn(desk: Desk) {
  return desk.past.value?.entries.flatMap((entry) => {
    const happening = happeningOf(entry.event, desk);
    return happening?.isForced || entry.event.type === "held_settled"
      ? { ...entry, ...happening! }
      : [];
  });
}

export function Losses() {
  const desk = useDesk();
  if (desk.past.trouble)
    return <p class="note warn">The history cannot be read: {desk.past.trouble}</p>;
  return (
    <>
      <Table
        rows={lossesIn(desk)}
        id={(it) => it.id}
        whenEmpty="Nothing was seized, or closed by force"
        columns={{
          What: (it) => it.title,
          Why: (it) => <span class="prose">{it.text}</span>,
          Cost: (it) => format.dollars(it.cost),
          Time: (it) => format.dateTime(it.stamp),
        }}
      />
      {desk.past.value?.isPartial && (
        <p class="note">There may be others. The dashboard's history has all of them.</p>
      )}
    </>
  );
}

/** Sums up what has been taken since the trader last took note, even while the page was closed. */
export function LossesBanner({ onShow }: { onShow: () => void }) {
  const desk = useDesk();
  const slot = `tidewater/${desk.session.client.deployment.id}/${desk.session.account}/noted`;
  const [noted, setNoted] = useState(Number(localStorage.getItem(slot)));
  const losses = lossesIn(desk)?.filter((it) => it.isForced && it.stamp > noted) ?? [];
  if (!losses.length) return null;

  const sums = {
    Seized: new Map<string, number>(),
    Closed: new Map<string, number>(),
    "Back as free funds": new Map<string, number>(),
  };
  const add = (to: Map<string, number>, name: string, amount: string) =>
    to.set(name, (to.get(name) ?? 0) + Number(amount));
  for (const { event } of losses) {
    if (event.type === "seizure")
      add(sums.Seized, desk.assetName(event.seizure.asset), event.seizure.amount);
    if (event.type === "seizure_settled")
      add(sums.Seized, desk.assetName(event.seizure.asset), `-${event.seizure.amount}`);
    if (event.type === "claim")
      add(sums["Back as free funds"], desk.assetName(event.claim.asset), event.amount);
    if (event.type === "fill")
      add(
        sums.Closed,
        desk.marketOf(event.fill.market)?.name ?? "",
        format.unsigned(event.fill.size),
      );
  }
  const parts = Object.entries(sums).flatMap(([what, amounts]) => {
    const each = [...amounts]
      .filter((it) => it[1] > 0)
      .map(([name, sum]) => `${format.units(sum)} ${name}`);
    return each.length ? `${what}: ${each.join(", ")}.` : [];
  });
  const cancelled = losses.filter((it) => it.event.type === "order").length;
  const cost = losses.reduce((sum, it) => sum + (it.cost ?? 0), 0);
  const takeNote = () => {
    localStorage.setItem(slot, String(losses[0]!.stamp));
    setNoted(losses[0]!.stamp);
  };
  return (
    <section role="alert" aria-label="Forced by the venue" class="banner sell">
      <p>
        The venue has acted on your account. {parts.join(" ")}{" "}
        {cancelled > 0 && `Orders cancelled: ${cancelled}. `}Fees and charges:{" "}
        {format.dollars(cost)}.
      </p>
      <button onClick={onShow}>See why</button>
      <button onClick={takeNote}>Got it</button>
    </section>
  );
}

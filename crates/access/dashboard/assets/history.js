// The panels that read a gateway's history, a page at a time.

import { ageAtGateway, deployment, get, names } from "./api.js";
import { describe, seizureTerms } from "./events.js";
import { KEPT_STALE_MS } from "./panel.js";
import {
  accountLink, amount, badge, button, count, decimal, dollars, element, FUND, millionths, note, price,
  stack, table, time, warning, words,
} from "./parts.js";
import { explanation } from "./treasury.js";

const KINDS = {
  "All": null, "Fills": "fill", "Funding": "funding", "Payouts": "payout", "Liens": "lien",
  "Breaches": "breach", "Other cash": "cash",
};
const key = (entry) => entry.id;

/** The ledgers that the history is not up to date with. One that is retired may be off for good. */
async function behind(coverage) {
  const late = coverage.filter((it) => ageAtGateway(it.stamp) > KEPT_STALE_MS);
  const links = late.length ? await get("status").then((it) => it.links, () => []) : [];
  return late.filter((it) => !links.some((link) => link.ledger === it.ledger && link.state === "retired"));
}

/** The page of a list that the reader has turned to, its buttons, and what the history lacks. */
async function turnTo(path, query, view) {
  const trail = view.trail ?? [];
  const given = Object.entries({ ...query, before: trail.at(-1) }).filter(([, value]) => value != null);
  const [page, name] = await Promise.all([get(`${path}?${new URLSearchParams(given)}`), names()]);
  const buttons = element("p", { class: "buttons" },
    trail.length > 0 ? button("Newer", () => view.set({ trail: trail.slice(0, -1) }), { "data-key": "newer" }) : "",
    page.next ? button("Older", () => view.set({ trail: [...trail, page.next] }), { "data-key": "older" }) : "",
  );
  const gaps = page.coverage.flatMap(({ ledger, gaps }) => gaps.map(({ after, through }) =>
    warning(`Blocks ${count(after + 1)} to ${count(through)} of ${name.ledger(ledger)} were not recorded, so entries may be missing.`)));
  const lags = (await behind(page.coverage)).map(({ ledger, stamp }) =>
    warning(`The history has nothing from ${name.ledger(ledger)} since ${time(stamp)}, so newer entries may be missing.`));
  const isWhole = trail.length === 0 && !page.next && gaps.length === 0;
  return { items: page.items, name, isWhole, framed: (...content) => stack(stack(...lags, ...gaps), ...content, buttons) };
}

const sum = (value) => (value === undefined ? "" : dollars(value));

/** An entry that a restore undid has no amounts, so that none is counted. */
function rowsOf(items, name, expiry) {
  const refund = (id) => {
    if (id === undefined) return undefined;
    const issued = items.find(({ event, undone }) => event.type === "seizure" && event.seizure.id === id && !undone);
    return issued ? seizureTerms(issued.event).refund : null;
  };
  return items.flatMap((entry) => {
    const row = describe(entry.event, name, expiry, refund);
    if (!row) return [];
    return { ...entry, ...(entry.undone ? { kind: `undone ${row.kind}`, detail: row.detail } : row) };
  });
}

/** Words a lien's expiry and end, as times if its ledger answers. */
async function expiries(path) {
  const [{ protocol }, collateral] = await Promise.all([deployment(), get(`${path}/collateral`).catch(() => null)]);
  const units = { s: 1e6, ms: 1e3, us: 1 };
  const pace = [...protocol.pace.matchAll(/(\d+)(\w+)/g)].reduce((all, [, n, unit]) => all + n * units[unit], 0);
  return ({ id, expiry, end }) => {
    const now = collateral?.ledgers[parseInt(id)]?.at;
    const about = (height) => time(now.stamp + (height - now.height) * pace).replace(/:\d\d UTC/, " UTC");
    const when = (height) => `height ${count(height)}${now ? ` (about ${about(height)})` : ""}`;
    return end ? `${when(expiry)}, and returns by ${when(end)} at the latest` : when(expiry);
  };
}

export async function history(path, view) {
  const kind = view.kind ?? null;
  const [page, expiry] = await Promise.all([turnTo(`${path}/history`, { limit: 50, kind }, view), expiries(path)]);
  const filters = Object.entries(KINDS).map(([text, it]) =>
    button(text, () => view.set({ kind: it, trail: [] }), { "aria-pressed": it === kind }));
  const statements = [["statement", "Statement"], ["collateral-statement", "Collateral movements"]].map(([file, text]) =>
    element("a", { href: `v1/${path}/${file}`, download: `${file}.csv` }, `${text} (CSV)`));
  return page.framed(
    element("p", { class: "buttons" }, ...filters, ...statements),
    table(rowsOf(page.items, page.name, expiry), {
      "Time": (it) => time(it.stamp),
      "Event": (it) => it.kind,
      "Detail": (it) => element("span", { class: "prose" }, it.detail),
      "Realised": (it) => sum(it.realised),
      "Fee": (it) => sum(it.fee),
      "Change of cash": (it) => sum(it.change),
    }, { key }),
  );
}

export async function seizures(path, view) {
  const page = await turnTo(`${path}/history`, { limit: 150, kind: "seizure" }, view);
  // A seizure's result may be on a newer page, which the reader has come through.
  const results = (view.results ??= new Map());
  for (const entry of page.items) if (entry.event.executed === false) results.set(entry.id, entry);
  const late = [...results.values()].filter((it) => !it.undone).map((it) => it.event.seizure.id);
  const settled = (view.settled ??= new Map());
  for (const { event, undone } of page.items) if (event.type === "held_settled" && !undone) settled.set(event.seizure, event);
  const rows = page.items.filter((it) => it.event.type === "seizure").map((entry) => {
    const cancelled = entry.undone ? "undone" : late.includes(entry.event.seizure.id) && "reversed";
    return { ...entry.event.seizure, ...seizureTerms(entry.event), entry, cancelled };
  });
  const isOpen = (it) => it.id === view.why && !it.entry.undone;
  const why = rows.some(isOpen) && (await explanation(path, view.why).catch((error) => warning(`Unavailable: ${error.message}`)));
  const toggle = async (it) => {
    await view.set({ why: isOpen(it) ? undefined : it.id });
    document.querySelector("tr.under")?.scrollIntoView({ block: "nearest" });
  };
  const sentBack = ({ id }) => (settled.has(id) ? `, of which ${amount(settled.get(id).returned)} came back` : "");
  const counted = rows.filter((it) => !it.cancelled);
  const paid = decimal(counted.reduce((all, it) => all + millionths(it.value), 0n));
  const lines = table(rows, {
    "Time": (it) => time(it.entry.stamp),
    "Lien": (it) => it.lien,
    "Taken": (it) => `${amount(it.amount)} ${page.name.asset(it.asset)}${sentBack(it)}`,
    "Price": (it) => price(it.at),
    "Conversion fee": (it) => dollars(it.fee),
    "Debt paid": (it) => dollars(it.value),
    "Reason": (it) => element("span", {}, words(it.reason), it.cancelled ? badge(it.cancelled, "warn") : ""),
    "Arithmetic": (it) => (it.entry.undone ? "" : button("Show", () => toggle(it), { "aria-pressed": isOpen(it) })),
  }, { key: (it) => it.entry.id, under: (it) => isOpen(it) && why });
  const total = rows.length ? note(dollars(paid), ` of debt was paid ${page.isWhole ? "in all" : "on this page"}.`) : "";
  return page.framed(lines, total);
}

export async function liquidations(view) {
  const page = await turnTo("liquidations", { limit: 10 }, view);
  return page.framed(table(rowsOf(page.items, page.name), {
    Time: (it) => time(it.stamp),
    Account: (it) => accountLink(it.event.account),
    Event: (it) => badge(it.event.account === FUND && it.kind === "takeover" ? "took over" : it.kind, it.event.fill ? "" : "warn"),
    Detail: (it) => element("span", { class: "prose" }, it.detail),
    Realised: (it) => sum(it.realised),
    Fee: (it) => sum(it.fee),
  }, { key, whenEmpty: "None so far" }));
}

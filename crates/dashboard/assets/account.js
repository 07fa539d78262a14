// One trader's page, which answers "where is my collateral?".

import { get, panel, read } from "./panel.js";
import {
  amount, badge, dollars, duration, element, figures, names, price, quiet, table, time, words,
} from "./parts.js";

const STAGE_TONES = { backing: "good", expiring: "warn", lapsed: "bad" };

export function accountPanels(key) {
  const path = `accounts/${encodeURIComponent(key)}`;
  const named = (load, draw) => async () => {
    const [value, listings] = await Promise.all([load(), read("listings")]);
    return draw(value, names(listings));
  };
  // Liens must still show while the venue is down, so their names come from the deployment file.
  const ofCollateral = (draw) => async () => {
    const [collateral, founding] = await Promise.all([get(`${path}/collateral`), get("deployment")]);
    const listings = { markets: [], assets: founding.asset.map((asset) => ({ asset })) };
    return draw(collateral, names(await read("listings?consistency=committed").catch(() => listings)));
  };
  const account = () => read(path);
  return [
    panel("Margin", async () => margin(key, await account()), { wide: true }),
    panel("Liens", ofCollateral(liens), { wide: true }),
    panel("Positions", named(account, positions)),
    panel("Free funds", ofCollateral(free)),
    panel("Open orders", named(account, orders)),
    panel("History", named(() => get(`${path}/history?limit=10`), (...page) => history(path, ...page))),
  ];
}

function margin(key, { margin }) {
  const values = figures({
    "Credit": dollars(margin.credit),
    "Balance": dollars(margin.balance),
    "Equity": dollars(margin.equity),
    "Maintenance margin": dollars(margin.maintenance),
    "Initial margin": dollars(margin.initial),
    "Free for new risk": dollars(margin.free),
  });
  return element("div", {}, values, element("p", { class: "quiet" }, element("code", {}, key)));
}

function liens(collateral, name) {
  const answered = (ledger) => collateral.ledgers.some((it) => it.ledger === ledger && it.at);
  const orZeroIf = (known, value) => value ?? (known ? "0" : null);
  const stage = ({ claim, link_fresh }) => {
    if (!claim) return answered(0) ? badge("no claim") : null;
    const link = link_fresh ? "" : badge("link stale", "warn");
    return element("span", {}, badge(claim.stage, STAGE_TONES[claim.stage]), link);
  };
  const lines = table(collateral.liens, {
    "Lien": (it) => it.id,
    "Asset": (it) => name.asset(it.asset),
    "Locked": (it) => amount(orZeroIf(answered(parseInt(it.id)), it.lien?.remaining)),
    "Claim": (it) => amount(orZeroIf(answered(0), it.claim?.amount)),
    "Credit": (it) => dollars(orZeroIf(answered(0), it.claim?.credit)),
    "Stage": stage,
    "Time left": (it) => duration(it.time_left),
    "Renew within": (it) => (it.claim || !answered(0) ? duration(it.renew_within) : ""),
    "In flight": (it) => it.in_flight && inFlight(it.in_flight),
    "Seized so far": (it) => amount(it.lien?.seized),
  });
  return withSilentLedgers(collateral, lines);
}

function inFlight({ seizing, locking, releasing, extension }) {
  const parts = [
    seizing !== "0" && `seizing ${amount(seizing)}`,
    locking !== "0" && `${amount(locking)} being locked`,
    releasing !== "0" && `${amount(releasing)} being released`,
    extension && "an extension",
  ];
  return parts.filter(Boolean).join(", ") || quiet("nothing");
}

function free(collateral, name) {
  const columns = { Asset: (it) => name.asset(it.asset), Free: (it) => amount(it.free) };
  const payouts = collateral.payouts.map((it) =>
    element("p", {}, `A payout of ${amount(it.amount)} ${name.asset(it.asset)} is on its way.`));
  return withSilentLedgers(collateral, element("div", {}, table(collateral.free, columns), ...payouts));
}

function withSilentLedgers(collateral, content) {
  const warn = (it) => element("p", { class: "notice" }, `${it.name} did not answer, so this is incomplete.`);
  return element("div", {}, ...collateral.ledgers.filter((it) => !it.at).map(warn), content);
}

function positions(account, name) {
  return table(account.positions, {
    "Market": (it) => name.market(it.market),
    "Size": (it) => amount(it.size),
    "Entry": (it) => dollars(it.cost / it.size),
    "Unrealised": (it) => dollars(it.unrealised),
    "Liquidated at": (it) => price(it.liquidation_price) ?? quiet("never"),
  });
}

function orders(account, name) {
  return table(account.orders, {
    Order: (it) => it.id,
    Market: ({ order }) => name.market(order.market),
    Side: ({ order }) => order.side,
    Size: ({ order }) => amount(order.size),
    Price: ({ order }) => price(order.kind.price) ?? "market",
    Trigger: ({ order: { trigger } }) => (trigger ? `${words(trigger.type)} ${price(trigger.mark)}` : ""),
  });
}

function history(path, page, name) {
  const detail = ({ fill, seizure, payout, lien, claim, change, amount: moved }) => {
    if (fill) return `${amount(fill.size)} ${name.market(fill.market)} at ${price(fill.price)}`;
    if (lien?.id) return `${lien.id} ${words(change)}: ${amount(moved)} ${name.asset(lien.asset)}`;
    if (change === "stage") return `${claim.lien} is ${claim.stage}`;
    if (claim) return `${claim.lien} ${words(change)}: ${amount(moved)} ${name.asset(claim.asset)}`;
    const taken = seizure ?? payout;
    if (taken?.amount) return `${amount(taken.amount)} ${name.asset(taken.asset)}`;
    return Number.isNaN(Number(change)) ? "" : dollars(change);
  };
  const lines = table(page.items, {
    Time: (it) => time(it.stamp),
    Event: (it) => words(it.event.reason?.type ?? it.event.type),
    Detail: (it) => detail(it.event),
  });
  const link = element("a", { href: `v1/${path}/statement`, download: "statement.csv" }, "Statement (CSV)");
  return element("div", {}, lines, element("p", {}, link));
}

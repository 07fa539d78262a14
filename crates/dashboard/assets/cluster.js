// The operator's page: ledgers, links, collateral and risk.

import { get, panel, read } from "./panel.js";
import {
  accountLink, amount, badge, count, dollars, element, figures, names, price, table, time, total,
  words,
} from "./parts.js";

const ROLE_TONES = { leader: "good", follower: "", diverged: "bad" };
const LINK_TONES = { fresh: "good", stale: "warn" };

export const clusterPanels = () => [
  panel("Venue", venue, { wide: true }),
  panel("Ledgers", ledgers),
  panel("Links", links),
  panel("Credit against locked collateral", collateral, { wide: true }),
  panel("Expiries ahead", expiries),
  panel("Markets", markets),
  panel("Liquidations", liquidations, { wide: true }),
];

async function venue() {
  const risk = await read("risk");
  const badUnlessZero = (value, show) =>
    element("span", { class: Number(value) === 0 ? "" : "bad" }, show(value));
  return figures({
    "Insurance fund": dollars(risk.fund_value),
    "Deficit": badUnlessZero(risk.deficit, dollars),
    "Accounts": count(risk.accounts),
    "Positions": count(risk.positions),
    "Open orders": count(risk.open_orders),
    "In breach now": badUnlessZero(risk.in_breach, count),
    "Breaches": count(risk.breaches),
    "Seizures": count(risk.seizures),
    "Late seizures": badUnlessZero(risk.late_seizures, count),
  });
}

async function ledgers() {
  const replica = ({ replica, address, status, error }) =>
    status
      ? badge(`${replica} ${words(status.role)}`, ROLE_TONES[status.role] ?? "warn", address)
      : badge(`${replica} unreachable`, "bad", `${address}: ${error?.message ?? error}`);
  return table((await get("status")).ledgers, {
    Ledger: (it) => it.name,
    Block: (it) => count(it.at?.number),
    Height: (it) => (it.ledger === 0 ? "" : count(it.at?.height)),
    Replicas: (it) => element("span", {}, ...it.replicas.map(replica)),
  });
}

async function links() {
  return table((await get("status")).links, {
    "With": (it) => it.name,
    "State": (it) => badge(it.state, LINK_TONES[it.state] ?? "bad"),
    "Lag": (it) => (it.lag_ms == null ? null : `${count(it.lag_ms)} ms`),
    "Backlog in": (it) => count(it.backlog_to_venue),
    "Backlog out": (it) => count(it.backlog_from_venue),
    "Height, at most": (it) => count(it.bound?.upper),
  });
}

async function collateral() {
  const [risk, listings] = await Promise.all([read("risk"), read("listings")]);
  const row = async (listed) => {
    const { id, ledger } = listed.asset;
    const supplies = await read(`ledgers/${ledger}/supply`).catch(() => []);
    const supply = supplies.find((it) => it.asset.id === id);
    const worth = supply && listed.price ? supply.locked * listed.price : null;
    return { ...risk.assets.find((it) => it.asset === id), listed, supply, worth };
  };
  return table(await Promise.all(listings.assets.map(row)), {
    "Asset": (it) => it.listed.asset.name,
    "Price": (it) => priced(it.listed.price, it.listed.fresh),
    "Locked": (it) => total(it.supply?.locked),
    "Claimed": (it) => total(it.claimed),
    "Locked, in dollars": (it) => dollars(it.worth),
    "Credit": (it) => dollars(it.credit),
    "Credit ÷ locked": (it) => (it.worth === null ? null : share(it.credit / it.worth || 0)),
    "Seizures in flight": (it) => total(it.seizures_in_flight),
    "Pool": (it) => total(it.pool),
  });
}

async function expiries() {
  const [risk, listings] = await Promise.all([read("risk"), read("listings")]);
  const name = names(listings);
  const horizons = (risk.assets[0]?.expiries ?? []).map(({ within }, index) => [
    `Within ${within}`,
    (it) => total(it.expiries[index].amount),
  ]);
  const columns = { "Claims on": (it) => name.asset(it.asset), ...Object.fromEntries(horizons) };
  return table(risk.assets, columns);
}

async function markets() {
  return table((await read("listings")).markets, {
    "Market": (it) => it.market.name,
    "Mark": (it) => priced(it.mark, it.fresh),
    "Open interest": (it) => amount(it.open_interest),
    "Funding rate": (it) => `${amount(it.funding_rate * 100)}%`,
  });
}

async function liquidations() {
  const [page, listings] = await Promise.all([get("liquidations?limit=8"), read("listings")]);
  const name = names(listings);
  const ofFill = (show) => (it) => (it.event.fill ? show(it.event.fill) : "");
  return table(page.items, {
    Time: (it) => time(it.stamp),
    Account: (it) => accountLink(it.event.account),
    Event: (it) => badge(words(it.event.fill?.kind ?? it.event.type), it.event.fill ? "" : "warn"),
    Market: ofFill((fill) => name.market(fill.market)),
    Size: ofFill((fill) => amount(fill.size)),
    Price: ofFill((fill) => price(fill.price)),
    Result: ofFill((fill) => dollars(fill.realised)),
  }, "None so far");
}

const priced = (value, fresh) => element("span", {}, price(value), fresh ? "" : badge("stale", "warn"));

const share = (value) =>
  element("span", {}, element("meter", { value }), ` ${Math.round(100 * value)}%`);

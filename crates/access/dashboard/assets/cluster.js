// The operator's page: ledgers, links, collateral and risk.

import { get, names, read } from "./api.js";
import { backing } from "./backing.js";
import { liquidations } from "./history.js";
import { panel } from "./panel.js";
import {
  amount, badge, count, dollars, element, figures, note, priced, share, stack, table, total, warning, words,
} from "./parts.js";

const ROLE_TONES = { leader: "good", follower: "", diverged: "bad" };
const LINK_TONES = { fresh: "good", stale: "warn", stuck: "warn", retired: "" };
/** A silent ledger must not hold up the venue's figures until they are stale. */
const SUPPLY_WAIT_MS = 2000;
const PAUSES = {
  sweep: "while it closes bankrupt accounts",
  write_down: "while it writes down a deficit",
  restored: "until its links are repaired after a restore",
};

export const clusterPanels = () => [
  panel("Venue", venue, { wide: true }),
  panel("Ledgers", ledgers),
  panel("Links", links),
  panel("Credit against locked collateral", collateral, { wide: true }),
  panel("Proof of backing", backing, { wide: true }),
  panel("Markets", markets),
  panel("Supply and outflow", limits),
  panel("Expiries ahead", expiries, { wide: true }),
  panel("Liquidations", liquidations, { wide: true }),
  panel("Start trading", start, { wide: true }),
];

async function venue() {
  const risk = await read("risk");
  const badUnlessZero = (value, show) =>
    element("span", { class: Number(value) === 0 ? "" : "bad" }, show(value));
  const values = figures({
    "Insurance fund": dollars(risk.fund_value),
    "Deficit": badUnlessZero(risk.deficit, dollars),
    "Written down": badUnlessZero(risk.written_down, dollars),
    "Accounts": count(risk.accounts),
    "Positions": count(risk.positions),
    "Open orders": count(risk.open_orders),
    "Awaiting liquidation": badUnlessZero(risk.in_breach, count),
    "Breaches": count(risk.breaches),
    "Seizures": count(risk.seizures),
    "Late seizures": badUnlessZero(risk.late_seizures, count),
  });
  return stack(risk.pause ? warning(`The venue is paused ${PAUSES[risk.pause]}.`) : "", values);
}

async function ledgers() {
  const { ledgers } = await get("status");
  const replica = ({ replica, address, status }) =>
    status
      ? badge(`${replica} ${words(status.role)}`, ROLE_TONES[status.role] ?? "warn", address)
      : badge(`${replica} unreachable`, "bad", address);
  const errors = ledgers.flatMap(({ name, replicas }) =>
    replicas.filter((it) => it.error).map((it) => warning(`${name} replica ${it.replica}: ${it.error}`)));
  const lines = table(ledgers, {
    Ledger: (it) => it.name,
    Block: (it) => count(it.at?.number),
    Height: (it) => (it.ledger === 0 ? "" : count(it.at?.height)),
    Replicas: (it) => element("span", { class: "prose" }, ...it.replicas.map(replica)),
  });
  return stack(lines, ...errors);
}

async function links() {
  const backlog = (messages, oldest) =>
    oldest >= 1000 ? `${count(messages)}, the oldest for ${count(Math.floor(oldest / 1000))} s` : count(messages);
  return table((await get("status")).links, {
    "With": (it) => it.name,
    "State": (it) => badge(it.state, LINK_TONES[it.state] ?? "bad"),
    "Lag": (it) => (it.lag_ms == null ? null : `${count(it.lag_ms)} ms`),
    "Backlog in": (it) => backlog(it.backlog_to_venue, it.oldest_to_venue_ms),
    "Backlog out": (it) => backlog(it.backlog_from_venue, it.oldest_from_venue_ms),
  });
}

async function collateral() {
  const [risk, listings] = await Promise.all([read("risk"), read("listings")]);
  const row = async (listed) => {
    const { id, ledger } = listed.asset;
    const supplies = await read(`ledgers/${ledger}/supply`, SUPPLY_WAIT_MS).catch(() => []);
    const supply = supplies.find((it) => it.asset.id === id);
    const worth = supply && listed.price ? supply.locked * listed.price : null;
    return { ...risk.assets.find((it) => it.asset === id), listed, supply, worth };
  };
  return table(await Promise.all(listings.assets.map(row)), {
    "Asset": (it) => it.listed.asset.name,
    "Price": (it) => priced(it.listed.price, it.listed.doubt),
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
  const [risk, name] = await Promise.all([read("risk"), names()]);
  const horizons = (risk.assets[0]?.expiries ?? []).map(({ within }, index) => [
    `Within ${within}`,
    (it) => total(it.expiries[index].amount),
  ]);
  const columns = { "Claims on": (it) => name.asset(it.asset), ...Object.fromEntries(horizons) };
  return table(risk.assets, columns);
}

async function markets(view) {
  return table((await read("listings")).markets, {
    "Market": (it) => element("span", {}, it.market.name, it.status === "open" ? "" : badge(words(it.status), "warn")),
    "Mark": (it) => priced(it.mark, ["halted", "delisted"].includes(it.status) ? null : it.doubt),
    "Open interest": (it) => amount(it.open_interest),
    "Funding for 8 hours": (it) => `${amount(it.funding_rate * 100)}%`,
  }, { view });
}

async function limits() {
  const [risk, name] = await Promise.all([read("risk"), names()]);
  return table(risk.assets, {
    "Asset": (it) => name.asset(it.asset),
    "Supply cap": (it) => total(it.supply_cap),
    "Room": (it) => total(it.room),
    "Outflow an hour": (it) => total(it.outflow_limit),
    "May leave now": (it) => total(it.outflow_available),
  });
}

async function start() {
  const name = await names();
  const commands = ["keys new", `lock ${name.asset(0)} 1000`, `order buy ${name.market(0)} 0.01`];
  return stack(
    note("Use the ", element("a", { href: "trade/" }, "trading page"), ", or lock funds and trade from a terminal:"),
    element("pre", {}, commands.map((it) => `tidewater ${it}`).join("\n")),
    note("On a local cluster, ", element("code", {}, "tidewater faucet"), " gives play money."),
  );
}

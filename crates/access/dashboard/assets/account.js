// One trader's page, which answers "where is my collateral?".

import { ask, get, names, read } from "./api.js";
import { history, seizures } from "./history.js";
import { panel } from "./panel.js";
import {
  accountLink, amount, badge, button, dollars, duration, element, figures, FUND, millionths, note, price, priced, quiet,
  stack, table, time, warning, words,
} from "./parts.js";
import { keepers, none, totals, withSilentLedgers } from "./treasury.js";

const STAGE_TONES = { backing: "good", expiring: "warn", lapsed: "bad" };
const wide = { wide: true };
/** How many of the newest orders and claims are read, until the reader asks for every order. */
const NEWEST = 200;
const ALL = 2 ** 32 - 1;

export function accountPanels(key) {
  if (!/^([0-9a-f]{64}|tw[0-9a-f]{72})$/i.test(key)) {
    return [panel("Account", () => noAccount("A key is 64 digits from 0 to 9 and a to f. An address is tw and 72 of them."), wide)];
  }
  const path = `accounts/${key}`;
  const named = (load, draw) => async (view) => draw(...(await Promise.all([load(), names()])), view);
  const account = (limit = NEWEST + 1) => ask({ type: "account_part", account: key, orders: { limit }, claims: { limit: NEWEST } });
  const collateral = () => get(`${path}/collateral`);
  return [
    panel("Account", () => identity(key, path), wide),
    panel("Margin", named(account, (it, name) => margin(it, name, key)), wide),
    panel("Liens", named(collateral, liens), wide),
    panel("Positions", async () => positions(...(await Promise.all([account(), read("listings")]))), wide),
    panel("Open orders", (view) => named(() => account(view.hasEveryOrder && ALL), orders)(view), wide),
    panel("Free funds", named(collateral, free)),
    panel("Locked in all", named(collateral, totals)),
    panel("Agents", async () => agents(await account()), wide),
    panel("Keepers", named(collateral, keepers), wide),
    panel("Sub-accounts", async (view) => subAccounts(key, await collateral(), view), wide),
    panel("Seizures", (view) => seizures(path, view), wide),
    panel("History", (view) => history(path, view), wide),
  ];
}

/** While this is on the page, the style sheet hides the other panels. */
const noAccount = (why) =>
  element("div", { class: "no-account" }, warning("No account has this key."), note(why));

async function identity(key, path) {
  if (key === FUND) return stack("The insurance fund", note("It is no trader. It takes over positions that a liquidation cannot sell, and bears bad debts."));
  const [collateral, past] = await Promise.all([get(`${path}/collateral`), get(`${path}/history?limit=1`).catch(() => null)]);
  const { ledgers, liens, free, margin } = collateral;
  const isUnused =
    Object.values(margin ?? {}).every((it) => it === "0") && liens.length + free.length + (past?.items.length ?? 0) === 0;
  if (!isUnused) return element("code", {}, key);
  if (ledgers.every((it) => !it.error)) return noAccount("No ledger holds anything for it. Check every digit.");
  const hint = warning("No ledger that answered holds anything for this key. Check every digit.");
  return withSilentLedgers(collateral, stack(hint, element("code", {}, key)));
}

async function margin({ margin, claims, written_down, held }, name, key) {
  const values = figures({
    "Cash": dollars(margin.cash),
    "Balance": dollars(margin.balance),
    "Credit": dollars(margin.credit),
    "Equity": dollars(margin.equity),
    "Maintenance margin": dollars(margin.maintenance),
    "Initial margin": dollars(margin.initial),
    "Free for new risk": dollars(margin.free),
    ...(written_down !== "0" && { "Written down, not yet repaid": dollars(written_down) }),
    ...Object.fromEntries(held.map((it) => [`${name.asset(it.asset)} held until its price is known`, amount(it.amount)])),
  });
  const isInBreach = key !== FUND && millionths(margin.equity) < millionths(margin.maintenance);
  const isWithheld = claims.some((it) => it.stage === "expiring" && it.credit === "0");
  const breach = isWithheld
    ? "Equity is shown below maintenance margin. After a power cut of the venue, a lien shows no credit until its ledger answers, but still holds off liquidation."
    : "This account is in breach: its equity is below maintenance margin. Add collateral, or it is liquidated.";
  return stack(isInBreach ? warning(breach) : "", values, margin.balance < 0 && claims.length ? await debt(margin) : "");
}

async function debt({ balance }) {
  const due = time((await read("listings")).next_settlement);
  return note("It owes ", dollars(balance.slice(1)), `, which settlement seizes from ${due} on. `,
    element("code", {}, "tidewater pay-debt"), " chooses the lien.");
}

function liens(collateral, name, view) {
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
    "Expires in": (it) => duration(it.time_left),
    "Returns by itself in": (it) => duration(it.time_to_end),
    "Renew within": (it) => (it.claim || !answered(0) ? duration(it.renew_within) : ""),
    "In flight": (it) => it.in_flight && inFlight(it.in_flight),
  }, { view, key: (it) => it.id, whenEmpty: none(collateral) });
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
  return withSilentLedgers(collateral, stack(table(collateral.free, columns, { whenEmpty: none(collateral) }), ...payouts));
}

function positions(account, listings) {
  const listed = (it) => listings.markets[it.market];
  const lines = table(account.positions, {
    "Market": (it) => listed(it)?.market.name,
    "Size": (it) => amount(it.size),
    "Entry": (it) => price(it.cost / it.size),
    // The listings are of another block, so their mark need not agree with the unrealised result.
    "Mark": (it) => priced((Number(it.cost) + Number(it.unrealised)) / it.size, listed(it)?.doubt),
    "Unrealised": (it) => dollars(it.unrealised),
    "Unpaid funding": (it) => dollars(it.funding),
    "In breach at": (it) => price(it.liquidation_price) ?? quiet("not by this mark alone"),
  }, { key: (it) => it.market });
  const caveat = "Another mark, a fall in the price of collateral, or a lien that lapses can also cause a breach.";
  return stack(lines, account.positions.length ? note(caveat) : "");
}

function orders(account, name, view) {
  const options = new Map(account.order_options.map((it) => [it.order, optionWords(it)]));
  const terms = ({ id, order: { kind, reduce_only, trigger } }) => [
    words(kind.type).replace("post only", "post-only"),
    reduce_only && "reduce-only",
    trigger && `${words(trigger.type)} at ${price(trigger.mark)}`,
    account.fired.includes(id) && "fired",
    ...(options.get(id) ?? []),
  ];
  const lines = table(account.orders, {
    Order: (it) => it.id,
    Market: ({ order }) => name.market(order.market),
    Side: ({ order }) => order.side,
    Size: ({ order }) => amount(order.size),
    Price: ({ order }) => price(order.kind.price) ?? "market",
    Terms: (it) => element("span", { class: "prose" }, terms(it).filter(Boolean).join(", ")),
  }, { view, key: (it) => it.id });
  const when = account.cancel_at && `All but reduce-only stops and take-profits will be cancelled at ${time(account.cancel_at)}.`;
  const hasOlder = !view.hasEveryOrder && account.orders.length > NEWEST;
  const older = note("These are only the newest. ", button("Read every order", () => view.set({ hasEveryOrder: true })));
  return stack(lines, hasOlder ? older : "", when ? note(when) : "");
}

function optionWords({ entry, options: { bracket, trail, expires_at, group } }) {
  return [
    entry != null && `closes order ${entry}`,
    bracket?.take_profit && `then takes profit at ${price(bracket.take_profit)}`,
    bracket?.stop_loss && `then stops at ${price(bracket.stop_loss)}`,
    trail && `trails by ${amount(100 * trail)}%`,
    expires_at && `until ${time(expires_at)}`,
    group != null && `group ${group}`,
  ];
}

/** The first 1,000 on each ledger that has just answered. */
async function subAccounts(parent, collateral, view) {
  const answered = collateral.ledgers.filter((it) => it.at);
  const lists = await Promise.all(answered.map(({ ledger }) => read(`ledgers/${ledger}/sub-accounts/${parent}`)));
  const columns = { "Sub-account": accountLink, "Key": (it) => element("code", {}, it) };
  const lines = table([...new Set(lists.flat())].sort(), columns, { view, key: (it) => it, whenEmpty: none(collateral) });
  return stack(lines, lists.flat().length ? note("What they hold is in none of this page's figures.") : "");
}

function agents(account) {
  return table(account.agents, {
    "Key": (it) => element("code", {}, it.key),
    "May trade until": (it) => time(it.until),
  });
}

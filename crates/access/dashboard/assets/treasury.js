// The parts of a trader's page for its treasurer: totals, keepers, and why a seizure happened.

import { get } from "./api.js";
import { amount, dollars, duration, element, note, stack, table, time, warning } from "./parts.js";

const prose = (text) => element("span", { class: "prose" }, text);

/** What an empty list of collateral says. */
export const none = (collateral) => (collateral.ledgers.some((it) => it.error) ? "Not known" : "None");

export function withSilentLedgers(collateral, content) {
  const silent = collateral.ledgers.filter((it) => it.error);
  const line = ({ name, error }) => Object.assign(warning(`${name} did not answer, so this is incomplete.`), { title: error });
  return stack(stack(...silent.map(line)), content);
}

/** The arithmetic behind one seizure. */
export async function explanation(path, seizure) {
  const { summary, steps } = await get(`${path}/explanation?seizure=${seizure}`);
  return element("div", { role: "group", "aria-label": "Why" },
    ...summary.map((sentence) => element("p", {}, sentence)),
    table(steps, {
      "Just before": (it) => it.what,
      "Working": (it) => prose(it.working),
      "Result": (it) => amount(it.result),
    }, { whenEmpty: "" }));
}

export function totals(collateral, name) {
  return withSilentLedgers(collateral, table(collateral.totals, {
    Asset: (it) => name.asset(it.asset),
    Liens: (it) => it.liens,
    Locked: (it) => amount(it.locked),
    Credit: (it) => dollars(it.credit),
  }, { whenEmpty: none(collateral) }));
}

export function keepers(collateral, name) {
  const lines = table(collateral.keepers, {
    "Key": (it) => element("code", {}, it.key),
    "Asset": (it) => name.asset(it.asset),
    "May still lock": (it) => amount(it.budget),
    "Renews to": (it) => duration(it.lien_life_max),
    "Until": (it) => time(it.until),
  }, { whenEmpty: none(collateral) });
  return withSilentLedgers(collateral, stack(lines, note("A keeper renews and tops up liens, and can do nothing else.")));
}

// The risk desk's page: the last hour, who is nearest to a breach, and how full each cap is.

import { get, read } from "./api.js";
import { chart } from "./chart.js";
import { KEPT_STALE_MS, panel } from "./panel.js";
import { accountLink, badge, count, dollars, element, note, quiet, stack, table, time, total, usage, words } from "./parts.js";

const MINUTE = 60_000_000;

export const riskPanels = () => [
  panel("The last hour", lastHour, { wide: true }),
  panel("Nearest to a breach", nearest),
  panel("Exposure against caps", caps),
];

async function lastHour(view) {
  const { samples } = await get("risk/samples");
  if (samples.length === 0) return quiet("The venue has not answered since this gateway started.");
  const { stamp } = samples.at(-1);
  const age = view.asOf(stamp, "the venue has not answered since");
  const end = stamp + (age > KEPT_STALE_MS ? age * 1000 : 0);
  const draw = (title, figure, show, isBad = (value) => value > 0) => {
    const points = samples.map((it) => [it.stamp, Number(figure(it))]);
    return chart(title, points, end, show, isBad(points.at(-1)[1]) ? "bad" : "");
  };
  // A restore from a backup can take the count back.
  const recentBreaches = (now) => Math.max(0, now.breaches - samples.find((it) => it.stamp >= now.stamp - MINUTE).breaches);
  return element("div", { class: "charts" },
    draw("Insurance fund", (it) => it.fund_value, dollars, (value) => value < 0),
    draw("Deficit", (it) => it.deficit, dollars),
    draw("Breaches a minute", recentBreaches, count),
    draw("Accounts in breach", (it) => it.in_breach, count),
    draw("Stale prices", (it) => it.stale_prices, count),
    draw("Suspect prices", (it) => it.suspect_prices, count),
  );
}

async function nearest(view) {
  const { at, accounts } = await get("risk/accounts");
  view.asOf(at.stamp, "the gateway has no newer copy of the venue");
  const lines = table(accounts, {
    "Account": (it) => accountLink(it.account),
    "Margin ratio": (it) => (it.margin_ratio === null ? badge("no equity", "bad") : usage(it.margin_ratio)),
    "Equity": (it) => dollars(it.equity),
    "Maintenance margin": (it) => dollars(it.maintenance),
  }, { whenEmpty: "No account has a position or a debt", key: (it) => it.account });
  return stack(lines, note(`Maintenance margin ÷ equity, at ${time(at.stamp)}. Above 100% is a breach.`));
}

async function caps(view) {
  const inUnits = (it, value) => (it.kind === "fund_risk" ? dollars(value) : total(value));
  return table(await read("risk/caps"), {
    "Cap": (it) => words(it.kind),
    "Of": (it) => it.name ?? "all markets",
    "Full": (it) => usage(it.share),
    "Used": (it) => inUnits(it, it.used),
    "Limit": (it) => inUnits(it, it.cap),
  }, { view });
}

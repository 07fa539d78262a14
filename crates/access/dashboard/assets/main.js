// Shows the cluster, the risk page or the account that follows the # in the address, under what the doctor finds.

import { accountPanels } from "./account.js";
import { get } from "./api.js";
import { clusterPanels } from "./cluster.js";
import { morphChildren } from "./morph.js";
import { CHECK_MS, repeat, STALE_MS } from "./panel.js";
import { dollars, element } from "./parts.js";
import { riskPanels } from "./risk.js";

const TONES = { error: "bad", warning: "warn" };
const VERDICTS = { error: "degraded", warning: "needs attention" };

function show() {
  // Unlike `decodeURIComponent`, this takes a stray % as it is.
  const [page = ""] = new URLSearchParams(location.hash.slice(1)).keys();
  const account = page === "risk" ? "" : page;
  const panels = account ? accountPanels(account) : page ? riskPanels() : clusterPanels();
  document.querySelector("#find").account.value = account;
  document.querySelector("main").replaceChildren(...panels);
  scrollTo(0, 0);
}

/** A finding's text, with its commands as code and its sums in cents. */
function prose(text) {
  const marked = (it) => (it.startsWith("`") ? element("code", {}, it.slice(1, -1)) : dollars(it.slice(1)));
  return text.split(/(`[^`]+`|\$-?\d+(?:\.\d+)?)/).map((it, index) => (index % 2 ? marked(it) : it));
}

const health = document.querySelector("#health");
let reassuredAt = Date.now();

function showHealth(text, tone, findings = []) {
  morphChildren(health, [new Text(text)]);
  health.className = `badge ${tone}`;
  const line = ({ severity, problem, fix }) =>
    element("li", {}, element("span", { class: TONES[severity] }, ...prose(problem)), element("span", { class: "quiet" }, ...prose(`. Fix: ${fix}`)));
  morphChildren(document.querySelector("#findings"), findings.map(line));
}

repeat(health, async () => {
  const findings = await get("findings").then((it) => it.findings, () => null);
  const worst = findings?.[0]?.severity;
  // Findings are slow while a ledger is silent, so a bad verdict stays until its request has failed.
  reassuredAt = findings && worst !== "error" && Date.now();
  if (!findings) return showHealth("gateway unreachable", "bad");
  showHealth(VERDICTS[worst] ?? "healthy", TONES[worst] ?? "good", findings);
});
repeat(health, () => reassuredAt && Date.now() - reassuredAt > STALE_MS && showHealth("no answer", "bad"), CHECK_MS);

document.querySelector("#find").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = encodeURIComponent(event.target.account.value.trim());
});
document.querySelector("#find").account.addEventListener("focus", (event) => event.target.select());
addEventListener("hashchange", show);
show();

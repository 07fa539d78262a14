// Shows the cluster, the risk page or the account that follows the # in the address, under what the doctor finds.

import { accountPanels } from "./account.js";
import { get } from "./api.js";
import { clusterPanels } from "./cluster.js";
import { morphChildren } from "./morph.js";
import { repeat } from "./panel.js";
import { element, quiet } from "./parts.js";
import { riskPanels } from "./risk.js";

const TONES = { error: "bad", warning: "warn" };
const VERDICTS = { error: "degraded", warning: "needs attention" };

function show() {
  const page = location.hash.slice(1);
  const panels = page === "risk" ? riskPanels() : page ? accountPanels(page) : clusterPanels();
  document.querySelector("main").replaceChildren(...panels);
}

const health = document.querySelector("#health");
repeat(health, async () => {
  const findings = await get("findings").then((it) => it.findings, () => null);
  const worst = findings?.[0]?.severity;
  const [text, tone] = findings ? [VERDICTS[worst] ?? "healthy", TONES[worst] ?? "good"] : ["gateway unreachable", "bad"];
  health.textContent = text;
  health.className = `badge ${tone}`;
  const line = ({ severity, problem, fix }) =>
    element("li", {}, element("span", { class: TONES[severity] }, problem), quiet(`. Fix: ${fix}`));
  morphChildren(document.querySelector("#findings"), (findings ?? []).map(line));
});

document.querySelector("#find").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = event.target.account.value.trim();
});
addEventListener("hashchange", show);
show();

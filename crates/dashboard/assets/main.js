// Shows the cluster, or the account that follows the # in the address.

import { accountPanels } from "./account.js";
import { clusterPanels } from "./cluster.js";
import { get, repeat } from "./panel.js";

function show() {
  const account = location.hash.slice(1);
  const panels = account ? accountPanels(account) : clusterPanels();
  document.querySelector("main").replaceChildren(...panels);
}

const health = document.querySelector("#health");
repeat(health, async () => {
  const [text, tone] = await get("status").then(
    (status) => (status.healthy ? ["healthy", "good"] : ["degraded", "warn"]),
    () => ["gateway unreachable", "bad"],
  );
  health.textContent = text;
  health.className = `badge ${tone}`;
});

document.querySelector("#find").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = event.target.account.value.trim();
});
addEventListener("hashchange", show);
show();

// A panel redraws itself from the API. When it cannot, it keeps what it had and says how old that is.

import { element } from "./parts.js";

const REFRESH_MS = 1500;
const TIMEOUT_MS = 4000;

const recent = new Map();

/** The JSON at `path`. Panels that ask for the same path in one round share the request. */
export function get(path) {
  if (!recent.has(path)) {
    const request = fetchJson(path);
    const forget = () => setTimeout(() => recent.delete(path), REFRESH_MS / 2);
    request.then(forget, forget);
    recent.set(path, request);
  }
  return recent.get(path);
}

/** A ledger's answer to a query. */
export const read = async (path) => (await get(path)).value;

async function fetchJson(path) {
  const response = await fetch(`v1/${path}`, { signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(
    (error) => {
      const timedOut = error.name === "TimeoutError";
      throw new Error(timedOut ? "no answer in time" : "the gateway cannot be reached");
    },
  );
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

/** Calls `step` now and then regularly, for as long as `node` is on the page. */
export async function repeat(node, step) {
  do {
    await step();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  } while (node.isConnected);
}

export function panel(title, draw, { wide = false } = {}) {
  const notice = element("p", { class: "notice" });
  const content = element("div", { class: "content" }, "Loading…");
  const attributes = { "aria-label": title, class: wide ? "wide" : "" };
  const section = element("section", attributes, element("h2", {}, title), notice, content);
  let drawnAt = null;
  repeat(section, async () => {
    try {
      const drawn = await draw();
      // Leaving an unchanged panel alone keeps a reader's selection.
      if (!drawn.isEqualNode(content.firstChild)) content.replaceChildren(drawn);
      drawnAt = Date.now();
      notice.textContent = "";
    } catch (error) {
      if (drawnAt === null) content.replaceChildren();
      const age = Math.round((Date.now() - drawnAt) / 1000);
      const state = drawnAt === null ? "Unavailable" : `Stale, from ${age} s ago`;
      notice.textContent = `${state}: ${error.message}`;
    }
    section.classList.toggle("stale", notice.textContent !== "");
  });
  return section;
}

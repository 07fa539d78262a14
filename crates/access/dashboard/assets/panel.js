// A panel redraws itself from the API. When it cannot, it keeps what it had and says how old that is.

import { REFRESH_MS } from "./api.js";
import { morphChildren } from "./morph.js";
import { element } from "./parts.js";

/** Calls `step` now and then regularly, for as long as `node` is on the page. */
export async function repeat(node, step) {
  do {
    await step();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  } while (node.isConnected);
}

/** `draw` is given what the reader has chosen in the panel. Its `set` changes that, and redraws. */
export function panel(title, draw, { wide = false } = {}) {
  const notice = element("p", { class: "notice" });
  const content = element("div", { class: "content" }, "Loading…");
  const attributes = { "aria-label": title, class: wide ? "wide" : "" };
  const section = element("section", attributes, element("h2", {}, title), notice, content);
  let drawnAt = null;
  let view = { set };

  function set(changes) {
    view = { ...view, ...changes };
    redraw();
  }

  async function redraw() {
    const asked = view;
    let trouble = "";
    try {
      const drawn = await draw(asked);
      if (asked !== view) return;
      morphChildren(content, [drawn]);
      drawnAt = Date.now();
    } catch (error) {
      if (drawnAt === null) content.replaceChildren();
      const age = Math.round((Date.now() - drawnAt) / 1000);
      trouble = `${drawnAt === null ? "Unavailable" : `Stale, from ${age} s ago`}: ${error.message}`;
    }
    notice.textContent = trouble;
    section.classList.toggle("stale", trouble !== "");
  }

  repeat(section, redraw);
  return section;
}

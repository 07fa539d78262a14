// A panel redraws itself from the API. When it cannot, it keeps what it had and says how old that is.

import { ageAtGateway, REFRESH_MS } from "./api.js";
import { keepingFocus, morphChildren } from "./morph.js";
import { element } from "./parts.js";

/** A gateway waits 2 s for a silent ledger, so what is shown may be twice that old with nothing amiss. */
export const STALE_MS = 4500;
/** How often the age of what is shown is checked, whatever the requests do. */
export const CHECK_MS = 500;
/** The same for what the gateway itself keeps for a while: samples, its copy of the venue, and its history. */
export const KEPT_STALE_MS = 12_000;

/** Calls `step` now and then regularly, for as long as `node` is on the page. A hidden tab rests. */
export async function repeat(node, step, every = REFRESH_MS) {
  const sleep = (time) => new Promise((resolve) => setTimeout(resolve, time));
  do {
    await (document.hidden ? sleep(CHECK_MS / 2) : Promise.all([step(), sleep(every)]));
  } while (node.isConnected);
}

/**
 * `draw` is given what the reader has chosen in the panel. Its `set` changes that, and redraws. If
 * the gateway has kept the figures, `asOf` takes their stamp and why they may be old, and gives their age.
 */
export function panel(title, draw, { wide = false } = {}) {
  const notice = element("p", { class: "notice" });
  const content = element("div", { class: "content" }, "Loading…");
  const attributes = { "aria-label": title, class: wide ? "wide" : "", tabindex: -1 };
  const section = element("section", attributes, element("h2", {}, title), notice, content);
  let [askedAt, failure, kept] = [null, null, null];
  let view = { set, asOf };

  function set(changes) {
    view = { ...view, ...changes };
    return redraw();
  }

  function asOf(stamp, why) {
    // A ledger's clock may run ahead of the gateway's, but a stamp that stands still is ageing.
    const seen = kept?.stamp === stamp ? kept.since : Date.now();
    kept = { stamp, why, since: Math.min(seen, Date.now() - ageAtGateway(stamp)) };
    return Date.now() - kept.since;
  }

  async function redraw() {
    const [asked, began] = [view, Date.now()];
    try {
      const drawn = await draw(asked);
      if (asked !== view) return;
      keepingFocus(section, () => morphChildren(content, [drawn]));
      [askedAt, failure] = [began, null];
    } catch (error) {
      if (askedAt === null) content.replaceChildren();
      failure = error.message;
    }
    check();
  }

  function trouble() {
    if (askedAt === null) return failure ? `Unavailable: ${failure}` : "";
    const [now, since] = [Date.now(), Math.min(askedAt, kept?.since ?? askedAt)];
    const why = failure ?? (now - askedAt > STALE_MS ? "no answer in time" : now - since > KEPT_STALE_MS && kept.why);
    return why ? `Stale, from ${Math.round((now - since) / 1000)} s ago: ${why}` : "";
  }

  function check() {
    morphChildren(notice, trouble() ? [new Text(trouble())] : []);
    section.classList.toggle("stale", notice.hasChildNodes());
  }

  repeat(section, redraw);
  repeat(section, check, CHECK_MS);
  return section;
}

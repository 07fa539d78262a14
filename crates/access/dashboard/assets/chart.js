// A line chart of one figure over the last hour.

import { element, time } from "./parts.js";

const HOUR = 3_600_000_000;
/** Samples are 5 s apart, so a longer silence is drawn as a gap. */
const GAP = 12_000_000;
const [WIDTH, HEIGHT] = [720, 100];

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

/** `points` are `[stamp, value]`, oldest first, `end` is the stamp at the right edge, and `show` formats a value. */
export function chart(title, points, end, show, tone = "") {
  const [, latest] = points.at(-1);
  const values = points.map(([, value]) => value);
  const [least, most] = [Math.min(...values), Math.max(...values)];
  const [low, high] = [Math.min(0, least), Math.max(0, most)];
  const drawn = points.filter(([stamp]) => end - stamp <= HOUR);
  const step = ([stamp, value], index) => {
    const x = WIDTH * (1 - (end - stamp) / HOUR);
    const y = HEIGHT * (1 - (value - low) / (high - low || 1));
    const follows = index > 0 && stamp - drawn[index - 1][0] < GAP;
    return `${follows ? "L" : "M"}${x.toFixed(1)} ${y.toFixed(1)}h0`;
  };
  const frame = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": title };
  return element("figure", {},
    element("figcaption", {}, element("span", { class: "quiet" }, title), element("b", { class: tone }, show(latest))),
    shape("svg", frame, shape("path", { d: drawn.map(step).join("") })),
    element("figcaption", { class: "quiet" },
      element("span", {}, "Lowest ", show(least), ", highest ", show(most)), time(end).slice(11)),
  );
}

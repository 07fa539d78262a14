// The pieces that panels are drawn from. Everything from the API goes in as text, never as markup.

export function element(tag, attributes, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.map((child) => child ?? unknown()));
  return node;
}

export const unknown = () => quiet("unknown");
export const quiet = (text) => element("span", { class: "quiet" }, text);
export const badge = (text, tone = "", title = "") =>
  element("span", { class: `badge ${tone}`, title }, text);
export const stack = (...children) => element("div", {}, ...children);
export const note = (...text) => element("p", { class: "quiet" }, ...text);
export const warning = (text) => element("p", { class: "notice" }, text);

export function button(text, onclick, attributes = {}) {
  return Object.assign(element("button", attributes, text), { onclick });
}

const ROWS_AT_FIRST = 50;
/** A table with more columns than this needs a wide panel, and otherwise becomes a list. */
const COLUMNS_FEW = 5;

/**
 * `columns` maps each heading to what it shows of a row. A null cell is shown as unknown. With a
 * panel's `view`, a long table starts short. `key` names a row, so that it survives new ones above.
 * `under` gives anything that is to be shown below a row.
 */
export function table(rows, columns, { whenEmpty = "None", view, key, under } = {}) {
  if (rows.length === 0) return quiet(whenEmpty);
  const entries = Object.entries(columns);
  const line = (row) =>
    element("tr", key ? { "data-key": key(row) } : {},
      ...entries.map(([heading, show]) => element("td", { "data-label": heading }, show(row))));
  const below = (row, content = under?.(row)) =>
    content ? element("tr", { "class": "under", "data-key": `under ${key(row)}` }, element("td", { colspan: entries.length }, content)) : [];
  const shown = view && !view.all ? rows.slice(0, ROWS_AT_FIRST) : rows;
  const headings = element("tr", {}, ...entries.map(([heading]) => element("th", {}, heading)));
  const size = entries.length > COLUMNS_FEW ? "many" : "few";
  const more = shown.length < rows.length;
  return stack(
    element("table", { class: size }, element("thead", {}, headings), element("tbody", {}, ...shown.flatMap((row) => [line(row), below(row)].flat()))),
    more ? button(`Show all ${count(rows.length)}`, () => view.set({ all: true })) : "",
  );
}

export function figures(values) {
  const figure = ([name, value]) =>
    element("div", {}, element("dt", {}, name), element("dd", {}, value));
  return element("dl", {}, ...Object.entries(values).map(figure));
}

// Intl formats a decimal string exactly, without passing it through a float.
function formatter(options) {
  const format = new Intl.NumberFormat("en-US", options);
  return (value) => (value == null ? null : format.format(value));
}

export const count = formatter({});
export const amount = formatter({ maximumFractionDigits: 6 });
/** To two places, or to three digits if that shows more, so that a small total is not nothing. */
export const total = formatter({ maximumFractionDigits: 2, maximumSignificantDigits: 3, roundingPriority: "morePrecision" });
export const price = formatter({ style: "currency", currency: "USD", maximumFractionDigits: 6 });
const cents = formatter({ style: "currency", currency: "USD", signDisplay: "negative" });

/** In cents, unless that would show a small sum as nothing. Its title is exact. */
export function dollars(value) {
  if (value == null) return null;
  const isSmall = Number(value) !== 0 && Math.abs(value) < 0.01;
  return element("span", { title: price(value) }, isSmall ? price(value) : cents(value));
}

/** A decimal string as whole millionths, for sums that must be exact. */
export function millionths(text) {
  const [whole, fraction = ""] = text.split(".");
  return BigInt(whole + fraction.padEnd(6, "0"));
}

/** Whole millionths as a string that the formats above read exactly. */
export const decimal = (value) => `${value}e-6`;

export const time = (stamp) => `${new Date(stamp / 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;
export const words = (code) => code.replaceAll("_", " ");

/** Keeps a duration's two largest units. */
export const duration = (text) => text?.split(" ").slice(0, 2).join(" ");

/** The insurance fund's account, for which nobody can sign. */
export const FUND = "02".padEnd(64, "0");

export const accountLink = (key) =>
  element("a", { href: `#${key}`, title: key }, key === FUND ? "Insurance fund" : element("code", {}, `${key.slice(0, 10)}…`));

/** A price, and why nothing can trade at it if that is so. */
export function priced(value, doubt) {
  const why = { old: "stale", suspect: `suspect at ${price(doubt?.reported)}`, reserve_short: "reserve short" }[doubt?.type];
  return element("span", {}, price(value), doubt ? badge(why ?? doubt.type, "warn") : "");
}

/** A share of a limit. Its bar turns amber past half and red past 80%. */
export const usage = (value) => share(value, { low: 0.5, high: 0.8, optimum: 0 });

/** In whole percent, with as many places as keep it from passing for 0% or 100%. */
export function share(value, ranges = {}) {
  const rounded = [0, 1, 2, 3, 4].map((places) => Number((100 * value).toFixed(places)));
  const percent = rounded.find((it) => it !== 0 && it !== 100) ?? rounded[0];
  return element("span", {}, element("meter", { value, ...ranges }), ` ${percent}%`);
}

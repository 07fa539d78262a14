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

const ROWS_MAX = 200;

/** `columns` maps each heading to what it shows of a row. A null cell is shown as unknown. */
export function table(rows, columns, whenEmpty = "None") {
  if (rows.length === 0) return quiet(whenEmpty);
  const line = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const shown = rows.slice(0, ROWS_MAX);
  const lines = shown.map((row) => line("td", Object.values(columns).map((show) => show(row))));
  const rest = rows.length > ROWS_MAX ? quiet(`and ${count(rows.length - ROWS_MAX)} more`) : "";
  return element("div", {}, element("table", {}, line("th", Object.keys(columns)), ...lines), rest);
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
export const total = formatter({ maximumFractionDigits: 2 });
export const dollars = formatter({ style: "currency", currency: "USD", signDisplay: "negative" });
export const price = formatter({ style: "currency", currency: "USD", maximumFractionDigits: 6 });
export const time = (stamp) => new Date(stamp / 1000).toLocaleTimeString();
export const words = (code) => code.replaceAll("_", " ");

/** Keeps a duration's two largest units. */
export const duration = (text) => text?.split(" ").slice(0, 2).join(" ");

export const accountLink = (key) =>
  element("a", { href: `#${key}`, title: key }, element("code", {}, `${key.slice(0, 10)}…`));

/** Looks markets and assets up by id. */
export function names(listings) {
  const byId = (items) => {
    const known = new Map(items.map((item) => [item.id, item.name]));
    return (id) => known.get(id) ?? `#${id}`;
  };
  return {
    market: byId(listings.markets.map((listed) => listed.market)),
    asset: byId(listings.assets.map((listed) => listed.asset)),
  };
}

// Reads the gateway's JSON API.

export const REFRESH_MS = 1500;
/** Longer than the gateway takes to answer without a ledger that is silent. */
const TIMEOUT_MS = 7000;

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
  const body = await response.json().catch(() => null);
  if (!response.ok || !body) throw new Error(body?.error?.message ?? `HTTP ${response.status}`);
  return body;
}

let file = null;

/** The gateway's deployment file. */
export const deployment = async () => (file ??= await get("deployment"));

let listings = { markets: [], assets: [] };

/** Looks names up by id. It never waits for the venue, which may be down. */
export async function names() {
  read("listings").then((newest) => (listings = newest), () => {});
  const { ledger, later = {}, ...founding } = await deployment();
  const lookUp = (kind, listed) => (id) => {
    const known = [...founding[kind], ...(later[kind] ?? []), ...listed.map((it) => it[kind])];
    return known.find((it) => it.id === id)?.name ?? `${kind} ${id}`;
  };
  return {
    market: lookUp("market", listings.markets),
    asset: lookUp("asset", listings.assets),
    ledger: (id) => ledger[id]?.name ?? `ledger ${id}`,
  };
}

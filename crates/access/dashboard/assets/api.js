// Reads the gateway's JSON API.

export const REFRESH_MS = 1500;
/** Longer than the gateway takes to answer without a ledger that is silent. */
const TIMEOUT_MS = 7000;

/** The paths that wait for as long as a ledger is silent, by what they wait for. */
const QUEUES = { "risk": "venue", "risk/caps": "venue", "listings": "venue", "risk/accounts": "copy" };

const recent = new Map();
/** How many milliseconds the gateway's clock was ahead of this one at its last answer. */
let gatewayLead = 0;

/** The JSON at `path`. Panels that ask for the same path in one round share the request. */
export function get(path, timeout = TIMEOUT_MS) {
  if (!recent.has(path)) {
    const request = fetchJson(path, AbortSignal.timeout(timeout));
    const forget = () => setTimeout(() => recent.delete(path), REFRESH_MS / 2);
    request.then(forget, forget);
    recent.set(path, request);
  }
  return recent.get(path);
}

/** A ledger's answer to a query. */
export const read = async (path, timeout) => (await get(path, timeout)).value;

/** How many milliseconds old a stamp is now, by the gateway's clock. */
export const ageAtGateway = (stamp) => Date.now() + gatewayLead - stamp / 1000;

/**
 * A browser has six connections to a gateway, for all its tabs together. So requests that may hang
 * for the same reason take turns, and leave the other connections free.
 */
function inTurn(path, signal, send) {
  const queue = /^accounts\/\w+$/.test(path) ? "venue" : QUEUES[path] ?? path.match(/^ledgers\/\d+/)?.[0];
  return queue && navigator.locks ? navigator.locks.request(queue, { signal }, send) : send();
}

async function fetchJson(path, signal) {
  const send = () => fetch(`v1/${path}`, { signal, cache: "no-store" });
  const response = await inTurn(path, signal, send).catch(() => {
    throw new Error(signal.aborted ? "no answer in time" : "the gateway cannot be reached");
  });
  const lead = Date.parse(response.headers.get("date")) - Date.now();
  if (!Number.isNaN(lead)) gatewayLead = lead;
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

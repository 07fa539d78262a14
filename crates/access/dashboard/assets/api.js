// Reads the gateway's JSON API.

export const REFRESH_MS = 1500;
/** Longer than the gateway takes to answer without a ledger that is silent. A long answer has it for each part. */
const TIMEOUT_MS = 7000;

/** The paths that wait for as long as a ledger is silent, by what they wait for. */
const QUEUES = { "risk": "venue", "risk/caps": "venue", "listings": "venue", "ledgers/0/query": "venue", "risk/accounts": "copy" };

const recent = new Map();
/** How many milliseconds the gateway's clock was ahead of this one at its last answer. */
let gatewayLead = 0;

/** The JSON at `path`, to which any `body` is posted. Panels that ask the same in one round share the request. */
export function get(path, timeout = TIMEOUT_MS, body = undefined) {
  const name = path + (body ?? "");
  if (!recent.has(name)) {
    const request = fetchJson(path, timeout, body);
    const forget = () => setTimeout(() => recent.delete(name), REFRESH_MS / 2);
    request.then(forget, forget);
    recent.set(name, request);
  }
  return recent.get(name);
}

/** The venue's answer to a query that has no route of its own. */
export const ask = async (query) => (await get("ledgers/0/query", TIMEOUT_MS, JSON.stringify(query))).value;

/** A ledger's answer to a query. */
export const read = async (path, timeout) => (await get(path, timeout)).value;

/** How many milliseconds old a stamp is now, by the gateway's clock. */
export const ageAtGateway = (stamp) => Date.now() + gatewayLead - stamp / 1000;

/**
 * A browser has six connections to a gateway, for all its tabs together. So requests that may hang
 * for the same reason take turns, and leave the other connections free.
 */
function inTurn(path, signal, send) {
  const queue = path.startsWith("ledgers/0/sub-accounts") ? "venue" : QUEUES[path] ?? path.match(/^ledgers\/\d+/)?.[0];
  return queue && navigator.locks ? navigator.locks.request(queue, { signal }, send) : send();
}

async function fetchJson(path, timeout, sent) {
  const stop = new AbortController();
  const { signal } = stop;
  let limit;
  const restartLimit = () => {
    const own = (limit = AbortSignal.timeout(timeout));
    own.onabort = () => limit === own && stop.abort();
  };
  restartLimit();
  const posted = sent && { method: "POST", body: sent, headers: { "content-type": "application/json" } };
  const send = () => fetch(`v1/${path}`, { signal, cache: "no-store", ...posted });
  const response = await inTurn(path, signal, send).catch(() => {
    throw new Error(signal.aborted ? "no answer in time" : "the gateway cannot be reached");
  });
  const lead = Date.parse(response.headers.get("date")) - Date.now();
  if (!Number.isNaN(lead)) gatewayLead = lead;
  const parts = new TransformStream({ transform: (part, out) => (restartLimit(), out.enqueue(part)) });
  const body = await new Response(response.body?.pipeThrough(parts)).json().catch(() => null);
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

/** The list of gateways, and HTTP requests that move on to the next until one answers. */

import createClient, { type Client } from "openapi-fetch";
import { type Reason, Refused, Unreachable, messageOf } from "./errors.js";
import type { paths } from "./schema.js";
import { ATTEMPT_MS, backoffMs, sleep } from "./time.js";

/** Refusals that say only how one gateway was started, or what is wrong with its own files. */
export const OF_ONE_GATEWAY = ["history_off", "risk_off", "history_damaged", "unknown_ledger"];
export const CLOSED = "the client is closed";

export class Gateways {
  readonly urls: string[];
  readonly api: Client<paths>;
  isClosed = false;
  #current: string;

  constructor(
    addresses: string[],
    readonly patienceMs: number,
  ) {
    this.urls = [...new Set(addresses.map(checkedUrl))];
    const [baseUrl] = this.urls;
    if (!baseUrl) throw new RangeError("give at least one gateway");
    this.#current = baseUrl;
    this.api = createClient({
      baseUrl,
      fetch: (request) => this.#fetch(request.url.slice(baseUrl.length), request),
    });
  }

  get current(): string {
    return this.#current;
  }

  after(url: string): string {
    return this.urls[(this.urls.indexOf(url) + 1) % this.urls.length]!;
  }

  /** Moves to the next gateway, unless another call has already left `url`. */
  leave(url: string): void {
    if (url === this.#current) this.#current = this.after(url);
  }

  /** One gateway's routes, with no second attempt. */
  only(baseUrl: string): Client<paths> {
    return createClient({ baseUrl, fetch: (request) => attempt(request.url, request) });
  }

  async #fetch(path: string, request: Request): Promise<Response> {
    const givesUp = performance.now() + this.patienceMs;
    const lacking = new Set<string>();
    for (let failures = 0, url = this.current; !this.isClosed; url = this.after(url)) {
      try {
        return await attempt(url + path, request.clone());
      } catch (error) {
        if (!(error instanceof Refused)) this.leave(url);
        else if (!OF_ONE_GATEWAY.includes(error.code)) throw error;
        else if (lacking.add(url).size === this.urls.length) throw error;
        if (++failures >= this.urls.length && performance.now() >= givesUp) {
          throw new Unreachable(`${url}: ${messageOf(error)}`, { cause: error });
        }
      }
      await sleep(backoffMs(failures));
    }
    throw new Unreachable(CLOSED);
  }
}

/** The body of an answer. Any status but 200 has already been thrown. */
export async function body<T>(call: Promise<{ data?: T }>): Promise<T> {
  return (await call).data!;
}

async function attempt(url: string, request: Request): Promise<Response> {
  // Only the wait for the head is timed, since a long statement may take minutes to arrive.
  const silence = new AbortController();
  const timer = setTimeout(() => silence.abort(new Error("it did not answer")), ATTEMPT_MS);
  try {
    const { method, headers } = request;
    const body = method === "GET" ? null : await request.text();
    const response = await fetch(url, {
      method,
      headers,
      body,
      redirect: "error",
      signal: silence.signal,
    });
    if (response.ok) return response;
    const problem = (await response.json().catch(() => ({}))) as { error?: Reason; retry?: string };
    if (problem.error?.code && problem.retry === "no") throw new Refused(problem.error);
    throw new Error(problem.error?.message ?? `HTTP ${response.status}`);
  } finally {
    clearTimeout(timer);
  }
}

/** Without TLS, anyone on the way could forge an answer. */
function checkedUrl(address: string): string {
  if (!/^https?:\/\/./.test(address)) {
    throw new RangeError(`"${address}" is not an address such as http://127.0.0.1:8080`);
  }
  const url = new URL(address);
  if (
    url.protocol === "http:" &&
    !/^((.+\.)?localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname)
  ) {
    throw new RangeError(`off loopback a gateway needs https://: ${address}`);
  }
  return (url.origin + url.pathname).replace(/\/$/, "");
}

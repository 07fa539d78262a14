/** The list of gateways, and HTTP requests that move on to the next until one answers. */

import createClient, { type Client } from "openapi-fetch";
import { Refused, Unreachable, messageOf } from "./errors.js";
import { attempt } from "./http.js";
import type { Reading, paths } from "./schema.js";
import { backoffMs, now, sleep } from "./time.js";

/** Refusals that say only how one gateway was started, or what is wrong with its own files. */
export const OF_ONE_GATEWAY = ["history_off", "risk_off", "history_damaged", "unknown_ledger"];
export const CLOSED = "the client is closed";

/** An answer that lacks what a silent ledger knows. Another gateway may have a whole one. */
export class Incomplete<T> extends Error {
  constructor(
    readonly answer: T,
    readonly ledgersMissing: number,
  ) {
    super("it cannot hear a ledger");
  }
}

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
  only(baseUrl: string, silenceMs?: number): Client<paths> {
    const fetch = async (request: Request) =>
      (await attempt(request.url, request, silenceMs)).response;
    return createClient({ baseUrl, fetch });
  }

  /**
   * Tries `call` at each gateway in turn. An error that `isOfOneGateway` is thrown once all have given
   * one, and the best incomplete answer is taken once all have been tried.
   */
  async ask<T>(
    call: (url: string) => Promise<T>,
    isOfOneGateway: (error: unknown) => boolean,
  ): Promise<T> {
    const givesUp = now() + this.patienceMs;
    const lacking = new Set<string>();
    let best: Incomplete<T> | undefined;
    for (let failures = 0, url = this.current; !this.isClosed; url = this.after(url)) {
      try {
        const answer = await call(url);
        if (best) this.#current = url;
        return answer;
      } catch (error) {
        if (error instanceof Incomplete) {
          if (!best || error.ledgersMissing < best.ledgersMissing) best = error as Incomplete<T>;
        } else if (isOfOneGateway(error)) {
          if (lacking.add(url).size === this.urls.length) throw error;
        } else if (error instanceof Refused) {
          throw error;
        } else {
          this.leave(url);
        }
        const hasTriedAll = ++failures >= this.urls.length;
        if (hasTriedAll && best) return best.answer;
        if (hasTriedAll && now() >= givesUp) {
          throw new Unreachable(`${url}: ${messageOf(error)}`, { cause: error });
        }
      }
      await sleep(backoffMs(failures));
    }
    throw new Unreachable(CLOSED);
  }

  #fetch(path: string, request: Request): Promise<Response> {
    const call = async (url: string) => {
      const { response, json } = await attempt(url + path, request.clone());
      const readings = path.endsWith("/collateral") ? (json as { ledgers: Reading[] }).ledgers : [];
      const missing = readings.filter((it) => it.error).length;
      if (missing || isHistoryOnly(response)) throw new Incomplete(response, missing);
      return response;
    };
    return this.ask(call, (it) => it instanceof Refused && OF_ONE_GATEWAY.includes(it.code));
  }
}

/** Whether a list ends at the last block stored, because its ledger was silent. */
export function isHistoryOnly(response: Response): boolean {
  return response.headers.get("tidewater-history-only") === "true";
}

/** The body of an answer. Any status but 200 has already been thrown. */
export async function body<T>(call: Promise<{ data?: T }>): Promise<T> {
  return (await call).data!;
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

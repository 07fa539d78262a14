/**
 * Finds the deployment file that has a fingerprint, from a gateway's older or newer copy of it.
 *
 * A refresh appends ledgers, markets and assets. So an earlier file is a later one with those three
 * lists cut short, and whichever cut has the fingerprint is the file that was meant.
 */

import { deploymentBytes, deploymentEnds, laterNameBytes } from "./encoding.js";
import { FalseAnswer } from "./errors.js";
import { type Gateways, body } from "./gateways.js";
import { sha256 } from "./keys.js";
import type { Deployment, Listings } from "./schema.js";
import { type Bytes, joined } from "./values.js";

/** Enough for 1,024 later markets, 64 later assets and three added ledgers. */
const TRIES_MAX = 1 << 18;

/** Fetches the deployment file, from a gateway whose copy has the `fingerprint` if one is given. */
export function fetchFile(gateways: Gateways, fingerprint?: string): Promise<Deployment> {
  const read = async (url: string) => {
    const copy = await body(gateways.only(url).GET("/v1/deployment"));
    if (fingerprint === undefined) return copy;
    // The gateway's file may be from before the listings that the fingerprint covers.
    const listings = async () => (await body(gateways.only(url).GET("/v1/listings"))).value;
    const file = await fileWith(fingerprint, copy)
      .then(async (it) => it ?? fileWith(fingerprint, withListings(copy, await listings())))
      .catch(() => undefined);
    if (file) return file;
    gateways.leave(url);
    throw new FalseAnswer(
      `no gateway has a deployment file with the fingerprint ${fingerprint}; ` +
        "if a replica has been replaced, ask the operators for the new one",
    );
  };
  return gateways.ask(read, (error) => error instanceof FalseAnswer);
}

/** `copy`, without whatever was added after the file had this fingerprint. */
async function fileWith(fingerprint: string, copy: Deployment): Promise<Deployment | undefined> {
  const wanted = fingerprint.trim().toLowerCase();
  if ((await sha256(deploymentBytes(copy))) === wanted) return copy;
  const { market = [], asset = [] } = copy.later ?? {};
  const links = copy.added_links ?? [];
  const marketBytes = prefixes(market.map((it) => laterNameBytes("market", it)));
  const assetBytes = prefixes(asset.map((it) => laterNameBytes("asset", it)));
  for (let added = 0, tries = 0; added <= links.length; added++) {
    const ledger = copy.ledger.slice(0, copy.ledger.length - links.length + added);
    const founded = { ...copy, ledger, added_links: links.slice(0, added), later: {} };
    const [start, terms] = deploymentEnds(founded);
    for (const [markets, middle] of marketBytes.entries()) {
      if ((tries += assetBytes.length) > TRIES_MAX) return undefined;
      const hashes = assetBytes.map((end) => sha256(joined([start, middle, end, terms])));
      const assets = (await Promise.all(hashes)).indexOf(wanted);
      if (assets < 0) continue;
      return {
        ...founded,
        later: { market: market.slice(0, markets), asset: asset.slice(0, assets) },
      };
    }
  }
  return undefined;
}

/** `copy` as a refresh would leave it after these `listings`. */
function withListings(copy: Deployment, { markets, assets }: Listings): Deployment {
  const later = {
    market: markets.slice(copy.market?.length).map(({ market: { id, name } }) => ({ id, name })),
    asset: assets
      .slice(copy.asset?.length)
      .map(({ asset: { id, name, ledger } }) => ({ id, name, ledger })),
  };
  return { ...copy, later };
}

/** The first none, one, two and so on of `parts`, joined. */
function prefixes(parts: Bytes[]): Bytes[] {
  const all = joined(parts);
  let end = 0;
  return [all.subarray(0, 0), ...parts.map((it) => all.subarray(0, (end += it.length)))];
}

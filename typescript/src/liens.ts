/** Joins what a collateral ledger and the venue each say of an owner's liens. */

import { lienParts } from "./encoding.js";
import type * as api from "./schema.js";
import { decimal, microseconds, millionths } from "./values.js";

/** What a ledger has not said is `undefined`. */
export interface Sides {
  ledger: api.LedgerId;
  protocol?: api.Protocol;
  height?: api.Height;
  holdings?: api.Holdings;
  account?: api.Account;
  bound?: api.Bound;
  /** The owner's locks that the venue has not applied. */
  locks?: { lien: api.LienId; added: api.Amount }[];
  /** Whether either end of the link waits for a repair. */
  isFrozen: boolean;
  /** What the venue counts on, if the ledger itself is silent. */
  overtime?: api.Overtime;
}

interface Parts {
  lien?: api.Lien;
  claim?: api.Claim;
  seizing: bigint;
  locking: bigint;
}

export function joinLiens(sides: Sides): api.LienWhereabouts[] {
  const all = new Map<api.LienId, Parts>();
  const add = (id: api.LienId, part: Partial<Parts>) =>
    all.set(id, { seizing: 0n, locking: 0n, ...all.get(id), ...part });
  for (const lien of sides.holdings?.liens ?? []) add(lien.id, { lien });
  for (const claim of sides.account?.claims ?? [])
    if (lienParts(claim.lien).ledger === sides.ledger) add(claim.lien, { claim });
  for (const { lien, amount } of sides.account?.seizures ?? [])
    if (all.has(lien)) all.get(lien)!.seizing += millionths(amount);
  for (const { lien, added } of sides.locks ?? [])
    if (all.has(lien)) all.get(lien)!.locking += millionths(added);
  // Within one ledger, a shorter id has a lower serial.
  return [...all]
    .sort(([a], [b]) => a.length - b.length || (a < b ? -1 : 1))
    .map(([id, parts]) => join(sides, id, parts));
}

function join(sides: Sides, id: api.LienId, parts: Parts): api.LienWhereabouts {
  const [{ protocol, height, bound, overtime }, { lien = null, claim = null }] = [sides, parts];
  const { asset, expiry } = (lien ?? claim)!;
  const isInOvertime = !lien && overtime && expiry >= overtime.from;
  const end = lien?.end ?? expiry + (isInOvertime ? overtime.heights : 0);
  const [pace, window] = [protocol?.pace, protocol?.seizure_window].map((it) =>
    Number(microseconds(it ?? "0s")),
  ) as [number, number];
  const between = (from: number | null | undefined, to: number) =>
    from == null || !pace ? null : `${Math.floor((Math.max(to - from, 0) * pace) / 1e6)}s`;
  const heights = Math.ceil(window / pace);
  const backingEnds = (claim ?? lien)!.expiry - heights - Math.ceil(heights / 2);
  const isDue = claim?.stage === "expiring" || claim?.stage === "lapsed";
  return {
    id,
    asset,
    expiry,
    end,
    lien,
    claim,
    link_fresh: bound?.fresh ?? null,
    time_left: between(height ?? bound?.upper, expiry),
    time_to_end: between(height ?? bound?.upper, end),
    renew_within: isDue ? "0s" : between(sides.account && (bound?.upper ?? height), backingEnds),
    in_flight: sides.holdings && sides.account && sides.locks ? inFlight(sides, parts) : null,
  };
}

/** What remains of a lien is its claim plus the locks, seizures and drops not yet applied. */
function inFlight({ isFrozen }: Sides, { lien, claim, seizing, locking }: Parts): api.InFlight {
  const less = (from: bigint, taken: bigint) => (from > taken ? from - taken : 0n);
  const unclaimed = less(millionths(lien?.remaining ?? "0"), millionths(claim?.amount ?? "0"));
  // A frozen link queues no lock, and its repair claims all that is left of each lien.
  const arriving = isFrozen ? less(unclaimed, seizing) : locking - less(locking, unclaimed);
  return {
    seizing: decimal(seizing),
    locking: decimal(arriving),
    releasing: decimal(less(unclaimed - arriving, seizing)),
    extension: !!lien && !!claim && lien.expiry > claim.expiry,
  };
}

/** Each asset's sums. One that depends on a silent ledger is `null`. */
export function totals({
  ledgers,
  free,
  liens,
}: Omit<api.Whereabouts, "totals">): api.AssetTotals[] {
  const assets = [...new Set([...free, ...liens].map((it) => it.asset))].sort((a, b) => a - b);
  return assets.map((asset) => {
    const own = liens.filter((it) => it.asset === asset);
    const [atHome, atVenue] = [!own[0] || ledgers[lienParts(own[0].id).ledger]?.at, ledgers[0]?.at];
    const sum = (part: (it: api.LienWhereabouts) => string | undefined) =>
      decimal(own.reduce((all, it) => all + millionths(part(it) ?? "0"), 0n));
    return {
      asset,
      liens: own.length,
      free: atHome ? (free.find((it) => it.asset === asset)?.free ?? "0") : null,
      locked: atHome ? sum((it) => it.lien?.remaining) : null,
      claimed: atVenue ? sum((it) => it.claim?.amount) : null,
      credit: atVenue ? sum((it) => it.claim?.credit) : null,
    };
  });
}

// What each event of a history says, as one row. The names of kinds are those of the statement.

import { amount, decimal, millionths, price, words } from "./parts.js";

/** The venue's records of what another row already shows. */
const REPEATED_CLAIM_CHANGES = ["locked", "seized", "released", "written_off"];
const REPEATED_CASH_REASONS = ["seizure", "payout"];

const RETURN_CAUSES = {
  supply_cap: "the asset's supply cap is reached",
  unlisted_asset: "the venue does not list the asset",
  too_many_claims: "the account has too many liens",
  too_small: "it is too small",
};

export function fillKind({ kind, maker }) {
  const isForced = kind !== "order" && !(maker && ["liquidation", "lapse"].includes(kind));
  return isForced ? kind : "fill";
}

/** The price and the conversion fee of a seizure, and that fee reversed. All are null if it predates their recording. */
export function seizureTerms({ seizure, figures }) {
  const at = figures?.assets.find((it) => it.asset === seizure.asset)?.price ?? null;
  const worth = at && (millionths(seizure.amount) * millionths(at)) / 1_000_000n;
  const fee = at && worth - millionths(seizure.value);
  return { at, fee: at && decimal(fee), refund: at && decimal(-fee) };
}

/**
 * An event's `kind` and `detail`, and any `realised`, `fee` and `change` of cash; or null if another
 * event shows it. `name` looks names up, `expiry` words a lien's expiry, and `refund` gives
 * the fee of the row that reverses a seizure.
 */
export function describe(event, name, expiry, refund) {
  const units = (it, quantity = it.amount) => `${amount(quantity)} ${name.asset(it.asset)}`;
  switch (event.type) {
    case "fill": {
      const { size, market, realised, fee } = event.fill;
      const trade = `${amount(size.replace("-", ""))} ${name.market(market)} at ${price(event.fill.price)}`;
      const change = decimal(millionths(realised) - millionths(fee));
      return { kind: fillKind(event.fill), detail: `${size < 0 ? "sold" : "bought"} ${trade}`, realised, fee, change };
    }
    case "cash": {
      const { type, market, seizure, asset, payout } = event.reason;
      if (REPEATED_CASH_REASONS.includes(type)) return null;
      const detail = {
        funding: () => name.market(market),
        late_seizure: () => `seizure ${seizure} came after its lien's end, and is reversed`,
        payout_cut: () => `what payout ${payout} lost to a deficit, or to rounding`,
        restated: () => `a repair or a repriced seizure made a difference in ${name.asset(asset)}`,
        write_down: () => "this balance's share of the insurance fund's loss",
        transfer: () => "to or from another account of the same parent",
        repayment: () => "what a write-down took is given back",
      }[type];
      return { kind: words(type), detail: detail?.() ?? "", fee: refund(seizure), change: event.change };
    }
    case "seizure": {
      const [{ seizure }, { at, fee }] = [event, seizureTerms(event)];
      const detail = `${units(seizure)} of ${seizure.lien}${at ? ` at ${price(at)}` : ""} (${words(seizure.reason)})`;
      return { kind: "seizure", detail, fee, change: seizure.value };
    }
    case "seizure_settled":
      return null;
    case "held_settled": {
      const detail = `of seizure ${event.seizure}, ${units(event, event.kept)} is kept and ${amount(event.returned)} sent back`;
      return { kind: "held units settled", detail };
    }
    case "payout": {
      const { id, value, cut } = event.payout;
      const detail = `${units(event.payout)}, number ${id}${cut === "0" ? "" : `, after a cut of ${price(cut)}`}`;
      return { kind: "payout", detail, change: decimal(-millionths(value)) };
    }
    case "paid":
      return { kind: "payout arrived", detail: `${units(event)}, number ${event.payout}` };
    case "transfer": {
      const { type, from, to } = event.kind;
      return { kind: words(type), detail: units(event) + (from ? ` from ${from}` : to ? ` to ${to}` : "") };
    }
    case "gate": {
      const { kind, number, reference } = event.entry;
      return { kind: words(kind), detail: [units(event.entry), number && `number ${number}`, reference].filter(Boolean).join(", ") };
    }
    case "payout_resent":
      return { kind: "payout sent again", detail: `${units(event)}, number ${event.payout}` };
    case "lien": {
      const { lien, change } = event;
      if (change === "seized") return null;
      const moved = change === "extended" ? "" : `: ${units(lien, event.amount)}`;
      const until = ["locked", "topped_up", "extended"].includes(change) ? `, until ${expiry(lien)}` : "";
      return { kind: `lien ${words(change)}`, detail: lien.id + moved + until };
    }
    case "claim": {
      const { claim, change } = event;
      if (REPEATED_CLAIM_CHANGES.includes(change)) return null;
      const detail = change === "stage" ? `${claim.lien} is ${claim.stage}` : `${claim.lien}: ${units(claim, event.amount)}`;
      return { kind: `claim ${words(change)}`, detail };
    }
    case "lock_returned": {
      const cause = RETURN_CAUSES[event.cause] ?? words(event.cause);
      return { kind: "lock returned", detail: `${units(event.claim, event.amount)} of ${event.claim.lien}: ${cause}` };
    }
    case "release_refused":
      return { kind: "release refused", detail: `${event.lien}: ${event.refusal.message}` };
    case "breach": {
      const { equity, requirement } = event.figures ?? {};
      return { kind: "breach", detail: equity ? `equity of ${price(equity)}, where ${price(requirement)} was needed` : "" };
    }
    case "bankruptcy":
      return { kind: "bankruptcy", detail: `it would owe ${price(event.shortfall)} more than its collateral` };
    case "difference": {
      const { booked, stated, subject } = event.difference;
      const what = subject.lien ? `the claim on ${subject.lien}` : `the total ${subject.type}`;
      return { kind: "repair", detail: `${what} was ${units(event.difference, booked)}, and is ${amount(stated)}` };
    }
    default:
      return { kind: words(event.type), detail: "" };
  }
}

/** Sub-accounts: owners that have no secret key, and for which their parent signs. */

import { Point } from "@noble/ed25519";
import type { Action, Key, MarketId } from "./schema.js";
import { fromHex, toHex } from "./values.js";

const FAMILY_DIGITS = 40;
/** The bytes of "subacc". */
const TAG = "737562616363";
const U16_MAX = 0xffff;
const NEVER_WRAPPED: Action["type"][] = [
  "act_for",
  "fund_sub_account",
  "move_collateral",
  "transfer_cash",
  "keep",
  "mint",
  "attest",
  "endorse",
  "report",
  "timed_report",
];

/** The key of a sub-account of `parent`. With a `market`, it is isolated in that market. */
export function subAccountKey(parent: Key, number = 0, market?: MarketId): Key {
  const family = toHex(fromHex(parent, 32)).slice(0, FAMILY_DIGITS);
  const only = market === undefined ? digits(U16_MAX) : digits(market, U16_MAX - 1);
  for (let counter = 0; ; counter++) {
    const key = family + TAG + digits(number) + only + digits(counter);
    if (isGenuine(key)) return key;
  }
}

/** The number and any market that a sub-account's key shows, or nothing for any other key. */
export function subAccountOf(key: Key): { number: number; market?: MarketId } | undefined {
  if (!key.startsWith(TAG, FAMILY_DIGITS)) return undefined;
  const rest = key.slice(FAMILY_DIGITS + TAG.length);
  const [number, market] = [parseInt(rest.slice(0, 4), 16), parseInt(rest.slice(4, 8), 16)];
  return market === U16_MAX ? { number } : { number, market };
}

export function isParent(key: Key, account: Key): boolean {
  return account.startsWith(key.slice(0, FAMILY_DIGITS) + TAG);
}

/** What its parent signs to have a sub-account do `action`. */
export function onBehalfOf(account: Key, action: Action): Action {
  if (action.type === "trade" || action.type === "dead_mans_switch" || action.type === "prefer") {
    return { ...action, account: action.account ?? account };
  }
  return NEVER_WRAPPED.includes(action.type) ? action : { type: "act_for", account, action };
}

function digits(value: number, most = U16_MAX): string {
  if (!Number.isInteger(value) || value < 0 || value > most) {
    throw new RangeError(`${value} is not a whole number from 0 to ${most}`);
  }
  return value.toString(16).padStart(4, "0");
}

function isGenuine(key: Key): boolean {
  try {
    return Point.fromHex(key).isTorsionFree();
  } catch {
    return false;
  }
}

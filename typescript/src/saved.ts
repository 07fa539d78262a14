/**
 * Draws up commands that are signed elsewhere, up to a day later.
 *
 * A saved command's request id names its ledger's last restore, and it never runs after another.
 */

import { invalid } from "./directory.js";
import { Refused } from "./errors.js";
import type { Reads } from "./reads.js";
import type { Action, Command, LedgerId, Span } from "./schema.js";
import { microseconds, randomHex, toHex } from "./values.js";

const FIRST_VERSION = 6;
const NEVER_SAVED = ["trade", "report", "timed_report", "revoke", "operate", "propose"];

/** For a saved command that can be submitted for `life`. */
export async function savedFields(
  reads: Reads,
  ledger: LedgerId,
  action: Action,
  life: Span,
): Promise<Pick<Command, "request" | "deadline">> {
  if (NEVER_SAVED.includes(action.type))
    throw invalid("trades, price reports and operators' commands cannot be saved");
  if (microseconds(life) > microseconds("24h"))
    throw invalid("a saved command can last at most 24h");
  const { active } = (await reads.query(ledger, { type: "versions" })).value;
  if (active < FIRST_VERSION) {
    const message = `saved commands need version ${FIRST_VERSION}, and this ledger runs ${active}`;
    throw new Refused({ code: "not_activated", needed: FIRST_VERSION, active, message });
  }
  const { at, value } = await reads.query(ledger, { type: "ledger" });
  const last = value.restores.at(-1);
  const restore = last ? BigInt.asUintN(32, BigInt(last.stamp)) | 1n : 0n;
  const mark = toHex(new TextEncoder().encode("saved:"));
  const request = randomHex(6) + mark + restore.toString(16).padStart(8, "0");
  return { request, deadline: at.stamp + Number(microseconds(life)) };
}

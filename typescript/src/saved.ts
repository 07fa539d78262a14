/**
 * Draws up commands that are signed elsewhere, up to a day later.
 *
 * A saved command's request id names its ledger's timeline, so it never runs after a restore.
 */

import { canBeSaved } from "./actions.js";
import { invalid } from "./directory.js";
import { Refused } from "./errors.js";
import type { Action, Command, LedgerId, Span } from "./schema.js";
import { STAMP_VERSION, type Timelines, naming } from "./timelines.js";
import { microseconds, randomHex } from "./values.js";

/** For a saved command that can be submitted for `life`. */
export async function savedFields(
  timelines: Timelines,
  ledger: LedgerId,
  action: Action,
  life: Span,
): Promise<Pick<Command, "request" | "deadline">> {
  if (!canBeSaved(action))
    throw invalid("trades, price reports and operators' commands cannot be saved");
  if (microseconds(life) > microseconds("24h"))
    throw invalid("a saved command can last at most 24h");
  const timeline = await timelines.forSaving(ledger);
  const { version: active, stamp } = timeline;
  if (active < STAMP_VERSION) {
    const message = `saved commands need version ${STAMP_VERSION}, and this ledger runs ${active}`;
    throw new Refused({ code: "not_activated", needed: STAMP_VERSION, active, message });
  }
  const request = naming(randomHex(16), action, timeline);
  return { request, deadline: stamp + Number(microseconds(life)) };
}

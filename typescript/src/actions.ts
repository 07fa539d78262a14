/** What a client must know about an action in order to resend it, and to judge its answer. */

import type { Action, Done, Instruction, InstructionResult } from "./schema.js";

function typeOf(action: Action): Action["type"] {
  if (action.type === "act_for") return typeOf(action.action);
  return "upkeep" in action ? action.upkeep.type : action.type;
}

function isPlacing(it: Instruction) {
  return it.type === "place" || it.type === "place_with";
}

/** Whether it places or changes an order that may add to a position. */
export function opensRisk(action: Action): boolean {
  const opens = (it: Instruction) =>
    isPlacing(it) ? !it.order.reduce_only : ["amend", "modify", "protect_group"].includes(it.type);
  return action.type === "trade" && action.instructions.some(opens);
}

/** Whether it is a trade that does more than cancel. */
export function hasOrders(action: Action): boolean {
  return opensRisk(action) || (action.type === "trade" && action.instructions.some(isPlacing));
}

/** Whether `done` could be this action's result. One that could not settles nothing. */
export function fits(action: Action, done: Done): boolean {
  if (action.type === "trade") {
    return (
      done.type === "traded" &&
      Array.isArray(done.results) &&
      done.results.length === action.instructions.length &&
      done.results.every(isReadable)
    );
  }
  if (["lock", "top_up", "extend"].includes(typeOf(action)))
    return done.type === "lien" && !!done.lien;
  if (typeOf(action) === "redeem") return done.type === "redeemed";
  if (action.type === "attest") return done.type === "attested";
  return typeof done.type === "string";
}

function isReadable(result: InstructionResult | null): boolean {
  const isSize = (it: unknown) => typeof it === "string" && /^\d{1,19}(\.\d{1,6})?$/.test(it);
  if (result?.type === "placed") return isSize(result.filled) && isSize(result.open);
  return result?.type === "refused" ? !!result.refusal?.code : result?.type === "cancelled";
}

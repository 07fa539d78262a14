/** What a client must know about an action in order to resend it, and to judge its answer. */

import type { Action, Done, Instruction, InstructionResult } from "./schema.js";

const CANCELLING = ["cancel", "cancel_all", "cancel_group", "group_switch"];
const REPORTS_AND_PROPOSALS = ["report", "timed_report", "operate", "propose"];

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

/** Whether it only cancels orders, at once or by a switch. */
export function onlyCancels(action: Action): boolean {
  return action.type === "trade" ? !hasOrders(action) : typeOf(action) === "dead_mans_switch";
}

export function canBeSaved(action: Action): boolean {
  return !["trade", "revoke", ...REPORTS_AND_PROPOSALS].includes(action.type);
}

/** Whether it does no harm if it runs again after one. A closed ledger runs these at once. */
export function mayCrossARestore(action: Action): boolean {
  switch (action.type) {
    case "act_for":
      return mayCrossARestore(action.action);
    case "trade":
      return action.instructions.every((it) => CANCELLING.includes(it.type));
    case "approve_agent":
      return action.life == null;
    case "approve_keeper":
      return action.terms == null;
    default:
      return ["attest", "endorse", "dead_mans_switch", ...REPORTS_AND_PROPOSALS].includes(
        action.type,
      );
  }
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

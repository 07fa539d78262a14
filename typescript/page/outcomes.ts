/** Words for what became of a command. */

import { messageOf } from "../src/errors.js";
import { type Client, type Done, OutcomeUnknown, Refused } from "../src/index.js";
import type {
  Action,
  Deployment,
  InstructionResult,
  Key,
  Market,
  OrderReport,
  Signed,
} from "../src/index.js";
import * as format from "./format.js";

export interface Outcome {
  tone: "buy" | "sell" | "warn";
  text: string;
  /** Its command, while the outcome is unknown and may yet be found out. */
  unknown?: Signed;
}

export async function outcomeOf(
  client: Client,
  command: () => Promise<string | Outcome>,
): Promise<Outcome> {
  try {
    const said = await command();
    return typeof said === "string" ? { tone: "buy", text: said } : said;
  } catch (error) {
    if (!(error instanceof OutcomeUnknown))
      return { tone: "sell", text: `Not done: ${messageOf(error)}` };
    const { signed } = error;
    const isPast = Date.now() > signed.command.deadline / 1_000;
    const found = error.isForgotten && isPast && (await fromHistory(client, signed));
    const text = `Do not repeat it yet: ${error.message}. ${particulars(signed)}`;
    return found || { tone: "warn", text, unknown: signed };
  }
}

/** The history's report of an order, by its id or its client id. With none, this gives `null`. */
export async function reportOf(
  client: Client,
  account: Key,
  order: number | string,
): Promise<OrderReport | null> {
  const params = { path: { account, order: String(order) } };
  try {
    return (await client.api.GET("/v1/accounts/{account}/orders/{order}", { params })).data!;
  } catch (error) {
    if (error instanceof Refused && error.code === "no_such_order") return null;
    throw error;
  }
}

/** For a command whose result the ledger has forgotten. It gives nothing if it must be asked again. */
async function fromHistory(client: Client, signed: Signed): Promise<Outcome | undefined> {
  const { action, signer } = signed.command;
  const [name, sent] = [orderIn(action)?.client_id, particulars(signed)];
  const unsure: Outcome = {
    tone: "warn",
    text: `It can no longer run, and the ledger has forgotten whether it did. Check the account. ${sent}`,
  };
  if (!name || action.type !== "trade") return unsure;
  try {
    const report = await reportOf(client, action.account ?? signer, name);
    if (!report)
      return {
        tone: "sell",
        text: `The history has no such order, and it can no longer run. ${sent}`,
      };
    const [filled, size] = [report.filled, report.order.size].map(format.amount);
    return {
      tone: "buy",
      text: `The history shows it as ${report.status}, with ${filled} of ${size} filled.`,
    };
  } catch (error) {
    return error instanceof Refused ? unsure : undefined;
  }
}

/** A ledger's refusal knows a market only by its number. */
export function withMarketNames(
  text: string,
  marketOf: (id: number) => Market | undefined,
): string {
  return text.replace(/\bmarket (\d+)\b/g, (all, id: string) => marketOf(+id)?.name ?? all);
}

/** What a trader can check a command against. */
function particulars({ command }: Signed): string {
  const size = orderIn(command.action)?.size;
  const due = `deadline was ${format.dateTime(command.deadline)}.`;
  return size ? `Its size was ${format.amount(size)}, and its ${due}` : `Its ${due}`;
}

function orderIn(action: Action) {
  const [first] = action.type === "trade" ? action.instructions : [];
  return first?.type === "place" || first?.type === "place_with" ? first.order : undefined;
}

/** Names a command that an earlier page sent. */
export function titleOf(action: Action, { market = [], later }: Deployment): string {
  if (action.type === "keep" && action.upkeep.type !== "extend") return "Add margin";
  if (action.type !== "trade") return "Renew a lien";
  const order = orderIn(action);
  if (!order) return action.instructions[0]?.type === "modify" ? "Amend an order" : "Cancel";
  const listed = [...market, ...(later?.market ?? [])].find((it) => it.id === order.market);
  return `${order.side === "buy" ? "Buy" : "Sell"} ${listed?.name ?? `market ${order.market}`}`;
}

export function describeDone(done: Done, action: Action, { market }: Deployment): string {
  if (done.type !== "traded") return "It was done.";
  const order = orderIn(action);
  if (action.type === "trade" && action.instructions[0]?.type === "modify")
    return describeAmendment(done.results[0]!);
  return describe(done.results[0]!, order && market?.[order.market], order?.size);
}

/** With the size that was `asked` for, it says if some of that was cancelled. */
export function describe(result: InstructionResult, market?: Market, asked?: string): string {
  if (result.type === "refused") throw new Refused(result.refusal);
  if (result.type === "cancelled")
    return `Cancelled ${result.orders} order${result.orders === 1 ? "" : "s"}.`;
  const [filled, open] = [Number(result.filled), Number(result.open)];
  const average = format.price(Math.abs(Number(result.notional)) / filled, market);
  const parts = [
    filled > 0 && `Filled ${format.amount(result.filled)} at ${average}.`,
    open > 0 && `${format.amount(result.open)} is open.`,
    filled > 0 && !open && filled < Number(asked) && "The rest was cancelled.",
  ];
  return parts.filter(Boolean).join(" ") || "Nothing filled, and nothing is open.";
}

/** A result does not count earlier fills, so they are given as `filledBefore` if they are known. */
export function describeAmendment(
  result: InstructionResult,
  market?: Market,
  filledBefore?: string,
): string {
  if (result.type === "refused" || (result.type === "placed" && (+result.filled || +result.open)))
    return describe(result, market);
  const filled = filledBefore ? `${format.amount(filledBefore)} had filled` : "Any fills stand";
  return `${filled}, and the rest was cancelled.`;
}

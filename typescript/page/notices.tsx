/** Sends the trader's commands, and says what became of each. */

import { useEffect, useRef, useState } from "preact/hooks";
import { messageOf } from "../src/errors.js";
import { type Done, OutcomeUnknown, Refused } from "../src/index.js";
import type { Action, Deployment, InstructionResult, Market, Signed } from "../src/index.js";
import { sleep } from "../src/time.js";
import * as format from "./format.js";
import type { Session } from "./session.js";

const SHOWN_MS = 8_000;
/** Older notices make way, except those of unknown outcomes. */
const SHOWN_MAX = 3;
/** The page asks by itself for this long after a call. By then the ledger has forgotten the result. */
const ASKS_FOR_MS = 35_000;
const ASKS_EVERY_MS = 1_000;

interface Notice {
  id: number;
  tone: "buy" | "sell" | "warn";
  title: string;
  text: string;
  /** Its command, while the outcome is unknown. */
  unknown?: Signed;
}

export interface Sender {
  /** Runs `command`, which returns what to say, unless one of that `title` is under way. */
  send: (title: string, command: () => Promise<string>) => void;
  isBusy: (title: string) => boolean;
  /** Grows whenever a command has ended. */
  revision: number;
  notices: Notice[];
  dismiss: (notice: Notice) => void;
  /** Resends the command of a notice whose outcome is unknown. */
  findOut: (notice: Notice) => Promise<void>;
}

export function useSender({ client, unsettled }: Session): Sender {
  const [revision, setRevision] = useState(0);
  const [, redraw] = useState<object>();
  const [busy, lastId] = [useRef(new Set<string>()).current, useRef(0)];
  const notices = useRef(new Map<number, Notice>()).current;

  function dismiss({ id, unknown }: Notice) {
    if (unknown) unsettled.forget(unknown);
    notices.delete(id);
    redraw({});
  }

  function show(notice: Notice) {
    const others = [...notices.values()].filter((it) => it.id !== notice.id);
    for (const old of others.slice(0, 1 - SHOWN_MAX)) if (!old.unknown) notices.delete(old.id);
    // One who was told to wait may have looked away, so that result stays.
    if (notice.tone === "buy" && !notices.has(notice.id))
      setTimeout(() => dismiss(notice), SHOWN_MS);
    notices.set(notice.id, notice);
    setRevision((it) => it + 1);
  }

  async function findOut({ id, title }: Notice) {
    const signed = notices.get(id)?.unknown;
    if (!signed) return;
    const outcome = await outcomeOf(async () =>
      describeDone(await client.resend(signed), signed.command.action, client.deployment),
    );
    if (notices.get(id)?.unknown) show({ id, title, ...outcome });
  }

  async function run(title: string, outcome: Promise<Outcome>) {
    const asksUntil = Date.now() + ASKS_FOR_MS;
    const notice = { id: ++lastId.current, title, ...(await outcome) };
    show(notice);
    while (notices.get(notice.id)?.unknown && Date.now() < asksUntil) {
      await findOut(notice);
      await sleep(ASKS_EVERY_MS);
    }
  }

  function send(title: string, command: () => Promise<string>) {
    if (busy.has(title)) return;
    busy.add(title);
    redraw({});
    void run(
      title,
      outcomeOf(command).finally(() => busy.delete(title)),
    );
  }

  useEffect(() => {
    unsettled.adopt((signed) => {
      const due = new Date(signed.command.deadline / 1_000).toLocaleString();
      const cause = `its page was closed or reloaded, and its deadline was ${due}`;
      const lost = () => Promise.reject(new OutcomeUnknown(signed, cause));
      void run(titleOf(signed.command.action, client.deployment), outcomeOf(lost));
    });
  }, []);

  const isBusy = (title: string) => busy.has(title);
  return { send, isBusy, revision, notices: [...notices.values()], dismiss, findOut };
}

type Outcome = Omit<Notice, "id" | "title">;

async function outcomeOf(command: () => Promise<string>): Promise<Outcome> {
  try {
    return { tone: "buy", text: await command() };
  } catch (error) {
    return error instanceof OutcomeUnknown
      ? { tone: "warn", text: `Do not repeat it yet: ${error.message}`, unknown: error.signed }
      : { tone: "sell", text: `Not done: ${messageOf(error)}` };
  }
}

function orderIn(action: Action) {
  const [first] = action.type === "trade" ? action.instructions : [];
  return first?.type === "place" || first?.type === "place_with" ? first.order : undefined;
}

/** Names a command that an earlier page sent. */
function titleOf(action: Action, { market = [], later }: Deployment): string {
  if (action.type !== "trade") return "Renew a lien";
  const order = orderIn(action);
  if (!order) return action.instructions[0]?.type === "modify" ? "Amend an order" : "Cancel";
  const listed = [...market, ...(later?.market ?? [])].find((it) => it.id === order.market);
  return `${order.side === "buy" ? "Buy" : "Sell"} ${listed?.name ?? `market ${order.market}`}`;
}

function describeDone(done: Done, action: Action, { market }: Deployment): string {
  if (done.type !== "traded") return "It was done.";
  const order = orderIn(action);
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

export function Notices({ sender }: { sender: Sender }) {
  return (
    <div class="notices" role="log" aria-label="Results">
      {sender.notices.map((notice) => (
        <div key={notice.id} class={`notice ${notice.tone}`}>
          <p>
            <strong>{notice.title}</strong> {notice.text}
          </p>
          {notice.unknown && <button onClick={() => void sender.findOut(notice)}>Find out</button>}
          <button aria-label="Dismiss" onClick={() => sender.dismiss(notice)}>
            ×
          </button>
        </div>
      ))}
    </div>
  );
}

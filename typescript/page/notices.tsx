/** Sends the trader's commands, and says what became of each. */

import { useRef, useState } from "preact/hooks";
import { messageOf } from "../src/errors.js";
import { type Client, type Done, OutcomeUnknown, Refused } from "../src/index.js";
import type { InstructionResult, Market } from "../src/index.js";
import * as format from "./format.js";

const SHOWN_MS = 8_000;
/** Older notices make way, except those of unknown outcomes. */
const SHOWN_MAX = 3;

interface Notice {
  id: number;
  tone: "buy" | "sell" | "warn";
  title: string;
  text: string;
  /** Resends a command whose outcome is unknown. */
  findOut?: () => void;
}

export interface Sender {
  /** Runs `command`, which returns what to say, unless one of that `title` is under way. */
  send: (title: string, command: () => Promise<string>) => void;
  isBusy: (title: string) => boolean;
  /** Grows whenever a command has ended. */
  revision: number;
  notices: Notice[];
  dismiss: (id: number) => void;
}

export function useSender(client: Client): Sender {
  const [notices, setNotices] = useState<Notice[]>([]);
  const [revision, setRevision] = useState(0);
  const [, redraw] = useState<object>();
  const [busy, lastId] = [useRef(new Set<string>()).current, useRef(0)];
  const dismiss = (id: number) => setNotices((all) => all.filter((it) => it.id !== id));

  async function run(title: string, command: () => Promise<string>) {
    const notice: Notice = { id: ++lastId.current, tone: "buy", title, text: "" };
    try {
      notice.text = await command();
    } catch (error) {
      [notice.tone, notice.text] = ["sell", `Not done: ${messageOf(error)}`];
      if (error instanceof OutcomeUnknown) {
        [notice.tone, notice.text] = ["warn", `Do not repeat it yet: ${error.message}`];
        notice.findOut = () => {
          if (busy.has(title)) return;
          dismiss(notice.id);
          send(title, async () => describeDone(await client.resend(error.signed)));
        };
      }
    }
    busy.delete(title);
    setRevision((it) => it + 1);
    setNotices((all) => [
      ...all.filter((it, at) => it.findOut || at > all.length - SHOWN_MAX),
      notice,
    ]);
    if (notice.tone === "buy") setTimeout(() => dismiss(notice.id), SHOWN_MS);
  }

  function send(title: string, command: () => Promise<string>) {
    if (busy.has(title)) return;
    busy.add(title);
    redraw({});
    void run(title, command);
  }

  return { send, isBusy: (title) => busy.has(title), revision, notices, dismiss };
}

function describeDone(done: Done): string {
  return done.type === "traded" ? describe(done.results[0]!) : "It was done.";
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
      {sender.notices.map(({ id, tone, title, text, findOut }) => (
        <div key={id} class={`notice ${tone}`}>
          <p>
            <strong>{title}</strong> {text}
          </p>
          {findOut && <button onClick={findOut}>Find out</button>}
          <button aria-label="Dismiss" onClick={() => sender.dismiss(id)}>
            ×
          </button>
        </div>
      ))}
    </div>
  );
}

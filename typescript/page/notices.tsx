/** Sends the trader's commands, and says what became of each. */

import { useEffect, useRef, useState } from "preact/hooks";
import { OutcomeUnknown } from "../src/index.js";
import { sleep } from "../src/time.js";
import { useDesk } from "./desk.js";
import { NewsList } from "./news.js";
import { type Outcome, describeDone, outcomeOf, titleOf, withMarketNames } from "./outcomes.js";
import type { Session } from "./session.js";

const SHOWN_MS = 8_000;
/** Older notices make way, except those of unknown outcomes. */
const SHOWN_MAX = 3;
const ASKS_EVERY_MS = 1_000;

interface Notice extends Outcome {
  id: number;
  title: string;
}

export interface Sender {
  /** Runs `command`, which returns what to say, unless one of that `title` is under way. */
  send: (title: string, command: () => Promise<string | Outcome>) => void;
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
    const outcome = await outcomeOf(client, async () =>
      describeDone(await client.resend(signed), signed.command.action, client.deployment),
    );
    if (!outcome.unknown) unsettled.forget(signed);
    if (notices.get(id)?.unknown) show({ id, title, ...outcome });
  }

  async function run(title: string, outcome: Promise<Outcome>) {
    const notice = { id: ++lastId.current, title, ...(await outcome) };
    show(notice);
    while (notices.get(notice.id)?.unknown) {
      await findOut(notice);
      await sleep(ASKS_EVERY_MS);
    }
  }

  function send(title: string, command: () => Promise<string | Outcome>) {
    if (busy.has(title)) return;
    busy.add(title);
    redraw({});
    void run(
      title,
      outcomeOf(client, command).finally(() => busy.delete(title)),
    );
  }

  useEffect(() => {
    unsettled.adopt((signed) => {
      const cause = "its page was closed or reloaded";
      const lost = () => Promise.reject(new OutcomeUnknown(signed, cause));
      void run(titleOf(signed.command.action, client.deployment), outcomeOf(client, lost));
    });
  }, []);

  const isBusy = (title: string) => busy.has(title);
  return { send, isBusy, revision, notices: [...notices.values()], dismiss, findOut };
}

export function Notices() {
  const { sender, marketOf } = useDesk();
  return (
    <div class="notices">
      <div role="log" aria-label="Results">
        {sender.notices.map((notice) => (
          <div key={notice.id} class={`notice ${notice.tone}`}>
            <p>
              <strong>{notice.title}</strong> {withMarketNames(notice.text, marketOf)}
            </p>
            {notice.unknown && (
              <button onClick={() => void sender.findOut(notice)}>Find out</button>
            )}
            <button aria-label="Dismiss" onClick={() => sender.dismiss(notice)}>
              ×
            </button>
          </div>
        ))}
      </div>
      <NewsList />
    </div>
  );
}

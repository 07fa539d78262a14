/**
 * Sends one ledger's signed commands in order, and again until each has an answer.
 *
 * Commands leave in rounds. A round uses one socket, whose order the gateway keeps, so none waits
 * for another's answer. Once a copy fails, the round sends no more, and ends when the rest are
 * answered. The next round starts with the commands that failed, still in order. One that a later
 * command has overtaken is left out, since another copy would run behind that one. So is an order
 * that was shed, since resending it would only move the queue here.
 *
 * A command that is given up may still be on its way, so until it expires it is resent ahead of any
 * later one.
 */

import { fits, opensRisk } from "./actions.js";
import { type Reason, messageOf } from "./errors.js";
import { CLOSED, type Gateways, OF_ONE_GATEWAY } from "./gateways.js";
import type { Done, FeedMessage, Retry, Signed, SignedAnswer } from "./schema.js";
import type { Socket, Sockets } from "./sockets.js";
import { ATTEMPT_MS, backoffMs, now, sleep } from "./time.js";

/** Half of what a gateway takes from one connection, so that a burst waits here and is not shed. */
const IN_FLIGHT_BYTES_MAX = 512 << 10;
/** The largest message that a gateway takes, less room for its other fields. */
const COMMAND_BYTES_MAX = (64 << 10) - 96;
/** A ledger takes no deadline that is further ahead. */
const DEADLINE_MAX_MS = 60_000;
/** Refusals that another gateway need not repeat. */
const ELSEWHERE = [...OF_ONE_GATEWAY, "other_site", "wrong_deployment"];

/**
 * What gateways say became of a command. Only `unsent` is this process's own knowledge. An `envelope`
 * is the signed text that the report was read from, which has yet to be checked.
 */
export type Report =
  | { type: "done"; done: Done; envelope?: SignedAnswer }
  | { type: "refused"; reason: Reason; envelope?: SignedAnswer }
  | { type: "unsent"; reason: Reason }
  | { type: "dropped"; wasOnlyShed: boolean }
  | { type: "unknown"; cause: string; isForgotten?: boolean };

/** How far a copy got. A command is overtaken if a later one's copy got further. */
enum Fate {
  TurnedAway,
  /** The gateway no longer tries to pass it on, and it may have run. */
  GivenUp,
  Unanswered,
  Decided,
}

interface Entry {
  readonly signed: Signed;
  readonly text: string;
  readonly givesUp: number;
  readonly expires: number;
  readonly report: (report: Report) => void;
  isUnsent: boolean;
  /** Whether an earlier copy may have entered the log. */
  isInDoubt: boolean;
  /** The gateways that have given a refusal in `ELSEWHERE`, and the last of those. */
  refusedBy?: { urls: Set<string>; reason: Reason };
}

interface Answer {
  done?: Done;
  error?: Reason;
  retry?: Retry;
  block?: number;
}

function opened(body: unknown): Answer & { envelope?: SignedAnswer } {
  const envelope = body as SignedAnswer | null;
  if (typeof envelope?.text !== "string") return { ...(body as Answer), envelope: undefined };
  try {
    return { ...(JSON.parse(envelope.text) as Answer), envelope };
  } catch {
    return {};
  }
}

/** A copy's fate, and its command's report unless it needs another copy. */
function judge(
  entry: Entry,
  message: FeedMessage,
  url: string,
  gatewayCount: number,
): [Fate, Report?] {
  if (message.type !== "result") return [Fate.GivenUp];
  const { action } = entry.signed.command;
  const { envelope, done, error: reason, retry, block } = opened(message.body);
  if (message.status === 200 && done && fits(action, done))
    return [Fate.Decided, { type: "done", done, envelope }];
  if (!reason?.code || !(retry ?? envelope)) return [Fate.GivenUp];
  const isForgotten = reason.code === "outcome_forgotten";
  const unknown: Report = { type: "unknown", cause: reason.message ?? reason.code, isForgotten };
  // A deadline comes within range as time passes, and a proxy may have kept a copy.
  if (reason.code === "deadline_too_far" || isForgotten) return [Fate.TurnedAway, unknown];
  // The leader shed it, and has made that final.
  if (envelope && block === 0) return [Fate.TurnedAway, { type: "refused", reason, envelope }];
  if (block != null) return [Fate.Decided, { type: "refused", reason, envelope }];
  if (reason.code === "overloaded") {
    const isDropped = opensRisk(action) && !entry.isInDoubt;
    return [Fate.TurnedAway, isDropped ? { type: "dropped", wasOnlyShed: true } : undefined];
  }
  if (ELSEWHERE.includes(reason.code)) {
    entry.refusedBy = { urls: new Set(entry.refusedBy?.urls).add(url), reason };
    if (entry.refusedBy.urls.size < gatewayCount) return [Fate.TurnedAway];
  }
  if (retry === "resend" && reason.code !== "not_activated") return [Fate.GivenUp];
  return [Fate.TurnedAway, entry.isInDoubt ? unknown : { type: "refused", reason }];
}

/** The copies that go on one socket, until none is in flight. */
class Round {
  readonly failed: { id: number; entry: Entry; fate: Fate; cause: string }[] = [];
  readonly #inFlight = new Set<number>();
  readonly #lastIdByFate = [0, 0, 0, 0];
  #bytes = 0;
  #silence?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly socket: Socket,
    private readonly signedResults: boolean,
    private readonly gatewayCount: number,
    private readonly take: () => Entry | undefined,
    /** The gateway had the only copy of an order, and has let a later cancel pass it. */
    private readonly onBarred: () => void,
    private readonly onEnd: () => void,
  ) {}

  /** Sends what waits, as far as there is room. */
  fill(): void {
    while (!this.failed.length && this.#bytes + COMMAND_BYTES_MAX <= IN_FLIGHT_BYTES_MAX) {
      const entry = this.take();
      if (!entry) break;
      this.#send(entry);
    }
    if (this.#inFlight.size) return;
    clearTimeout(this.#silence);
    this.onEnd();
  }

  isOvertaken(id: number, fate: Fate): boolean {
    return this.#lastIdByFate.slice(fate + 1).some((last) => last > id);
  }

  #send(entry: Entry): void {
    if (!this.#inFlight.size) this.#restartTimer();
    const id: number = this.socket.command(entry.text, this.signedResults, {
      hear: (message) => {
        const said = message.type === "result" && (message.body as Answer | null)?.error?.message;
        const verdict = judge(entry, message, this.socket.url, this.gatewayCount);
        this.#end(id, entry, said || "its answer cannot be read", ...verdict);
      },
      lose: (cause) => this.#end(id, entry, cause, Fate.Unanswered),
    });
    entry.isUnsent = false;
    this.#inFlight.add(id);
    this.#bytes += entry.text.length;
  }

  #end(id: number, entry: Entry, cause: string, fate: Fate, report?: Report): void {
    this.socket.forget(id);
    const [oldest] = this.#inFlight;
    if (id === oldest) this.#restartTimer();
    this.#inFlight.delete(id);
    this.#bytes -= entry.text.length;
    this.#lastIdByFate[fate] = Math.max(this.#lastIdByFate[fate]!, id);
    const isOverloaded = report?.type === "refused" && report.reason.code === "overloaded";
    const isBarred = isOverloaded && fate === Fate.Decided && !entry.isInDoubt;
    if (isBarred && opensRisk(entry.signed.command.action)) this.onBarred();
    entry.isInDoubt ||= fate !== Fate.TurnedAway;
    if (report) entry.report(report);
    else this.failed.push({ id, entry, fate, cause });
    this.fill();
  }

  /**
   * A gateway drops a closed socket's commands together. On an open one it would give them up one
   * by one, and the last could run ahead of the first's next copy.
   */
  #restartTimer(): void {
    clearTimeout(this.#silence);
    this.#silence = setTimeout(() => this.socket.end("it did not answer"), ATTEMPT_MS);
  }
}

export class Outbox {
  /** The queue is `#due` backwards and then `#new`, since `shift` is slow on a long array. */
  #due: Entry[] = [];
  #new: Entry[] = [];
  /** Reported as unknown, oldest first. They wait for a later command. */
  #givenUp: Entry[] = [];
  #round?: Round;
  #isSending = false;

  constructor(
    private readonly gateways: Gateways,
    private readonly sockets: Sockets,
    private readonly signedResults: boolean,
  ) {}

  /** A new command `expires` at its deadline. One that may have been sent before has no such time. */
  send(signed: Signed, expires?: number): Promise<Report> {
    return new Promise((report) => {
      const [text, isNew] = [JSON.stringify(signed), expires !== undefined];
      if (text.length > COMMAND_BYTES_MAX) {
        const message = "the command is over 64 KiB; split it";
        const reason: Reason = {
          code: "past_limit",
          what: "bytes",
          limit: COMMAND_BYTES_MAX,
          message,
        };
        return report(isNew ? { type: "unsent", reason } : { type: "unknown", cause: message });
      }
      const givesUp = now() + this.gateways.patienceMs;
      this.#new.push({
        signed,
        text,
        givesUp,
        expires: expires ?? now() + DEADLINE_MAX_MS,
        report,
        isUnsent: isNew,
        isInDoubt: !isNew,
      });
      if (this.#isSending) this.#round?.fill();
      else void this.#sendAll();
    });
  }

  async #sendAll(): Promise<void> {
    this.#isSending = true;
    for (let failures = 0; this.#first();) {
      const url = this.gateways.current;
      const cause = await this.#sendRound(url).catch(messageOf);
      if (cause === undefined) {
        failures = 0;
      } else if (this.gateways.isClosed) {
        this.#giveUp(Infinity, CLOSED);
      } else {
        this.gateways.leave(url);
        if (++failures >= this.gateways.urls.length) this.#giveUp(now(), cause);
        if (this.#first()) await sleep(backoffMs(failures));
      }
    }
    this.#isSending = false;
  }

  /** Returns the cause of the first failure, if there was one. */
  async #sendRound(url: string): Promise<string | undefined> {
    const socket = await this.sockets.open(url);
    const live = this.#givenUp.splice(0).filter((it) => now() <= it.expires);
    this.#due = this.#due.concat(live.reverse());
    const round = await new Promise<Round>((resolve) => {
      const take = () =>
        this.gateways.current === url ? this.#first() && this.#due.pop() : undefined;
      const leave = () => this.gateways.leave(url);
      const { signedResults, gateways } = this;
      const round: Round = new Round(
        socket,
        signedResults,
        gateways.urls.length,
        take,
        leave,
        () => {
          this.#round = undefined;
          resolve(round);
        },
      );
      this.#round = round;
      round.fill();
    });
    for (const { id, entry, fate } of round.failed.toSorted((a, b) => b.id - a.id)) {
      if (round.isOvertaken(id, fate))
        entry.report({ type: "dropped", wasOnlyShed: !entry.isInDoubt });
      else this.#due.push(entry);
    }
    return round.failed[0]?.cause;
  }

  /** The next command that is still worth sending. */
  #first(): Entry | undefined {
    for (;;) {
      if (!this.#due.length) [this.#due, this.#new] = [this.#new.reverse(), []];
      const first = this.#due.at(-1);
      if (!first?.isUnsent || now() <= first.expires) return first;
      // The ledger might no longer be able to say whether a command that is this late had run.
      const message = "it was not sent, since no gateway could take it before its deadline";
      first.report({
        type: "unsent",
        reason: { code: "deadline_passed", message, retryable: true },
      });
      this.#due.pop();
    }
  }

  #giveUp(moment: number, cause: string): void {
    for (let late; (late = this.#first()) && late.givesUp <= moment; this.#due.pop()) {
      const message = `it was not sent: ${cause}`;
      const reason: Reason = { code: "unavailable", cause, message, retryable: true };
      if (late.isUnsent) late.report({ type: "unsent", reason });
      else if (late.isInDoubt) late.report({ type: "unknown", cause });
      else if (late.refusedBy) late.report({ type: "refused", reason: late.refusedBy.reason });
      else late.report({ type: "dropped", wasOnlyShed: true });
      if (late.isInDoubt) this.#givenUp.push(late);
    }
  }
}

/** Signs commands, has them sent in the order of their calls, and has their outcomes decided. */

import { hasOrders, onlyCancels, opensRisk } from "./actions.js";
import { Clocks } from "./clocks.js";
import { type Directory, invalid } from "./directory.js";
import { signingBytes } from "./encoding.js";
import { OutcomeUnknown, Refused, messageOf } from "./errors.js";
import type { Gateways } from "./gateways.js";
import { Line } from "./line.js";
import { Outbox } from "./outbox.js";
import { Outcomes } from "./outcomes.js";
import type { Reads } from "./reads.js";
import { savedFields } from "./saved.js";
import type { Action, Command, Done, Key, LedgerId, Signed, Span } from "./schema.js";
import { Session, newRequest } from "./session.js";
import { OutsideSigner, type Signer } from "./signers.js";
import type { Sockets } from "./sockets.js";
import { milliseconds, now } from "./time.js";
import { Timelines, naming } from "./timelines.js";

const INSTRUCTIONS_MAX = 100;
/** A price report that has waited longer would replace a newer one. */
const REPORT_LIFE_MS = 2_000;

export interface CommandOptions {
  /** How long after its call a command may run. The default is `"10s"`. */
  deadline?: Span;
  /** The same, if it is less, for an order that may add to a position. The default is `"3s"`. */
  orderDeadline?: Span;
  /** How far a gateway's clock may be ahead of this one, or of a signed time. The default is `"5s"`. */
  clockSkewMax?: Span;
  /** Sees each command before it leaves, so that it can be saved for `resend` until its `result`. */
  beforeSending?: (signed: Signed, result: Promise<Done>) => void;
}

export class Commands {
  readonly #outcomes: Outcomes;
  readonly #session: Session;
  readonly #clocks: Clocks;
  readonly #timelines: Timelines;
  readonly #beforeSending: CommandOptions["beforeSending"];
  readonly #deadlineMs: number;
  readonly #orderDeadlineMs: number;
  readonly #queues = new Map<LedgerId, { line: Line; outbox: Outbox }>();

  constructor(
    private readonly gateways: Gateways,
    private readonly sockets: Sockets,
    private readonly directory: Directory,
    private readonly reads: Reads,
    private readonly key: Signer | undefined,
    { deadline = "10s", orderDeadline = "3s", clockSkewMax = "5s", beforeSending }: CommandOptions,
  ) {
    this.#beforeSending = beforeSending;
    this.#outcomes = new Outcomes(gateways, reads);
    this.#session = new Session(gateways);
    this.#clocks = new Clocks(gateways, reads, milliseconds(clockSkewMax));
    this.#timelines = new Timelines(reads);
    this.#deadlineMs = milliseconds(deadline);
    this.#orderDeadlineMs = milliseconds(orderDeadline);
  }

  async sign(
    ledger: LedgerId,
    given: Action,
    expires = this.#expiry(given),
    count?: bigint,
  ): Promise<Signed> {
    if (!this.key) throw new TypeError("this client has no key, so it can only read");
    requireAdmissible(given);
    // The caller may change its own object while this call waits.
    const action = copyOf(given);
    await this.directory.check(ledger, action);
    const [deadline, timeline] = await Promise.all([
      this.#clocks.stampAt(ledger, expires),
      this.#timelines.of(ledger, action),
    ]);
    const command = {
      deployment: this.reads.deployment.id,
      ledger,
      signer: this.key.publicKey,
      request: naming(newRequest(count), action, timeline),
      deadline,
      action,
    };
    if (!(this.key instanceof OutsideSigner)) return this.key.sign(command);
    if (expires <= now()) {
      const message = "it was not sent, since its deadline passed before it could be signed";
      throw new Refused({ code: "deadline_passed", message, retryable: true });
    }
    return this.key.sign(command, expires - now());
  }

  async draft(ledger: LedgerId, signer: Key, given: Action, life: Span): Promise<Command> {
    requireAdmissible(given);
    const action = copyOf(given);
    const fields = await savedFields(this.#timelines, ledger, action, life);
    await this.directory.check(ledger, action);
    const command = { deployment: this.reads.deployment.id, ledger, signer, ...fields, action };
    // An action that cannot be encoded is refused now, and not a day later.
    signingBytes(command);
    return command;
  }

  execute(ledger: LedgerId, action: Action): Promise<Done> {
    const expires = this.#expiry(action);
    const count = action.type === "trade" ? this.#session.countCall() : undefined;
    const insists = onlyCancels(action) ? (now() + expires) / 2 : undefined;
    return this.#start(ledger, this.sign(ledger, action, expires, count), expires, count, insists);
  }

  resend(signed: Signed): Promise<Done> {
    return this.#start(signed.command.ledger, Promise.resolve(signed));
  }

  #start(
    ledger: LedgerId,
    signing: Promise<Signed>,
    expires?: number,
    count?: bigint,
    insists?: number,
  ): Promise<Done> {
    const { gateways, sockets, reads } = this;
    if (!reads.trustsGateway) reads.replicas.prepare(ledger, gateways.current);
    const queue = this.#queues.get(ledger) ?? {
      line: new Line(),
      outbox: new Outbox(gateways, sockets, !reads.trustsGateway),
    };
    this.#queues.set(ledger, queue);
    const send = async (signed: Signed) => {
      this.#beforeSending?.(signed, result);
      return this.#settle(queue.outbox, signed, expires, count);
    };
    const result: Promise<Done> = queue.line.pass(signing, send, insists);
    return result;
  }

  async #settle(outbox: Outbox, signed: Signed, expires?: number, count?: bigint): Promise<Done> {
    const [{ command }, { key }, url] = [signed, this, this.gateways.current];
    try {
      if (count && hasOrders(command.action)) this.#session.sending.add(count);
      const report = await outbox.send(signed, expires);
      if (count) this.#session.sending.delete(count);
      // A gateway can answer every request in time, and still be too slow for a deadline.
      if (expires && "reason" in report && report.reason.code === "deadline_passed")
        this.gateways.leave(url);
      const bar = async () => {
        // An outside signer is never asked for a barrier, since its user did not call for one.
        if (count && key && !(key instanceof OutsideSigner))
          await this.#session.bar(command, count, key);
      };
      return await this.#outcomes.decide(signed, report, expires, bar);
    } catch (error) {
      // The ledger's clock may have jumped, or it may have been restored.
      if (
        !(error instanceof Refused) ||
        ["deadline_passed", "not_activated"].includes(error.code)
      ) {
        this.#clocks.forget(command.ledger);
        this.#timelines.doubt(command.ledger);
      }
      if (error instanceof Refused || error instanceof OutcomeUnknown) throw error;
      throw new OutcomeUnknown(signed, messageOf(error));
    }
  }

  #expiry(action: Action): number {
    const isReport = action.type === "report" || action.type === "timed_report";
    const limitMs = isReport
      ? REPORT_LIFE_MS
      : opensRisk(action)
        ? this.#orderDeadlineMs
        : Infinity;
    return now() + Math.min(this.#deadlineMs, limitMs);
  }
}

/** `structuredClone` takes several times as long. */
function copyOf<T>(value: T): T {
  if (!value || typeof value !== "object") return value;
  if (Array.isArray(value)) return value.map(copyOf) as T;
  const copy = { ...value };
  for (const name in copy) if (typeof copy[name] === "object") copy[name] = copyOf(copy[name]);
  return copy;
}

/** A gateway's refusal of these would have no signature, and so would settle nothing. */
function requireAdmissible(action: Action): void {
  if (action.type === "act_for") return requireAdmissible(action.action);
  if (action.type === "redeem" && !/^(?! *$)[ -~]{1,160}$/.test(action.to))
    throw invalid("the destination must be at most 160 of ASCII's printable characters");
  if (action.type !== "trade") return;
  if (!action.instructions.length) throw invalid("a trade needs an instruction");
  if (action.instructions.length > INSTRUCTIONS_MAX) {
    const message = `a trade holds at most ${INSTRUCTIONS_MAX} instructions; split it`;
    throw new Refused({
      code: "past_limit",
      what: "instructions",
      limit: INSTRUCTIONS_MAX,
      message,
    });
  }
}

/** Signs commands, has them sent in the order of their calls, and has their outcomes decided. */

import { hasOrders, opensRisk } from "./actions.js";
import { Clocks, namingTerm } from "./clocks.js";
import { type Directory, invalid } from "./directory.js";
import { signingBytes } from "./encoding.js";
import { Refused } from "./errors.js";
import type { Gateways } from "./gateways.js";
import { Outbox, type Report } from "./outbox.js";
import { Outcomes } from "./outcomes.js";
import type { Reads } from "./reads.js";
import { savedFields } from "./saved.js";
import type { Action, Command, Done, Key, LedgerId, Signed, Span } from "./schema.js";
import { Session, newRequest } from "./session.js";
import { OutsideSigner, type Signer } from "./signers.js";
import type { Sockets } from "./sockets.js";
import { milliseconds, now } from "./time.js";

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
  readonly #beforeSending: CommandOptions["beforeSending"];
  readonly #deadlineMs: number;
  readonly #orderDeadlineMs: number;
  /** `queued` settles once the ledger's latest call has reached the outbox, or failed to. */
  readonly #queues = new Map<LedgerId, { outbox: Outbox; queued: Promise<unknown> }>();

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
    requireSizeInRange(given);
    // The caller may change its own object while this call waits.
    const action = copyOf(given);
    await this.directory.check(ledger, action);
    const { stamp: deadline, term } = await this.#clocks.stampAt(ledger, expires);
    const command = {
      deployment: this.reads.deployment.id,
      ledger,
      signer: this.key.publicKey,
      request: namingTerm(newRequest(count), term),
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
    const action = copyOf(given);
    const fields = await savedFields(this.reads, ledger, action, life);
    await this.directory.check(ledger, action);
    const command = { deployment: this.reads.deployment.id, ledger, signer, ...fields, action };
    // An action that cannot be encoded is refused now, and not a day later.
    signingBytes(command);
    return command;
  }

  execute(ledger: LedgerId, action: Action): Promise<Done> {
    const expires = this.#expiry(action);
    const count = action.type === "trade" ? this.#session.countCall() : undefined;
    return this.#start(ledger, this.sign(ledger, action, expires, count), expires, count);
  }

  resend(signed: Signed): Promise<Done> {
    return this.#start(signed.command.ledger, Promise.resolve(signed));
  }

  #start(
    ledger: LedgerId,
    signing: Promise<Signed>,
    expires?: number,
    count?: bigint,
  ): Promise<Done> {
    const announced = signing.then((signed) => {
      this.#beforeSending?.(signed, result);
      if (count && hasOrders(signed.command.action)) this.#session.sending.add(count);
      return signed;
    });
    const result: Promise<Done> = this.#settle(ledger, announced, expires, count);
    return result;
  }

  async #settle(
    ledger: LedgerId,
    signing: Promise<Signed>,
    expires?: number,
    count?: bigint,
  ): Promise<Done> {
    const url = this.gateways.current;
    if (!this.reads.trustsGateway) this.reads.replicas.prepare(ledger, url);
    const report = await this.#sendInTurn(ledger, signing, expires);
    if (count) this.#session.sending.delete(count);
    // A gateway can answer every request in time, and still be too slow for a deadline.
    if (expires && "reason" in report && report.reason.code === "deadline_passed")
      this.gateways.leave(url);
    try {
      const [signed, { key }] = [await signing, this];
      const bar = async () => {
        // An outside signer is never asked for a barrier, since its user did not call for one.
        if (count && key && !(key instanceof OutsideSigner))
          await this.#session.bar(signed.command, count, key);
      };
      return await this.#outcomes.decide(signed, report, expires, bar);
    } catch (error) {
      // The ledger's clock may have jumped.
      if (!(error instanceof Refused) || error.code === "deadline_passed")
        this.#clocks.forget(ledger);
      throw error;
    }
  }

  /** Signatures finish in any order, so each command waits for the call before it. */
  #sendInTurn(ledger: LedgerId, signing: Promise<Signed>, expires?: number): Promise<Report> {
    const last = this.#queues.get(ledger);
    const outbox =
      last?.outbox ?? new Outbox(this.gateways, this.sockets, !this.reads.trustsGateway);
    return new Promise((resolve, reject) => {
      const queued = Promise.allSettled([last?.queued, signing])
        .then(async () => resolve(outbox.send(await signing, expires)))
        .catch(reject);
      this.#queues.set(ledger, { outbox, queued });
    });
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

function requireSizeInRange(action: Action): void {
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

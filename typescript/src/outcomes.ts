/**
 * Decides what became of a command, by the rule in docs/outcome-cases.json.
 *
 * A gateway that passed a command on and called it refused would have its client sign another, and
 * both would run. So such an answer counts only once a replica has signed it.
 */

import { isHarmfulTwice, leavesUndone, opensRisk } from "./actions.js";
import { type Directory, VENUE } from "./directory.js";
import { outcomeBytes, signingBytes } from "./encoding.js";
import { OutcomeUnknown, type Reason, Refused } from "./errors.js";
import { type Gateways, body } from "./gateways.js";
import { sha256, verify } from "./keys.js";
import type { Report } from "./outbox.js";
import { Revocations } from "./revocations.js";
import type { Command, CommandId, Done, LedgerId, Signed, SignedOutcome } from "./schema.js";
import { ATTEMPT_MS, backoffMs, now, sleep } from "./time.js";

type Receipt = { done: Done } | { error: Reason };

const SHED: Reason = {
  code: "overloaded",
  message: "it was shed under load, and was not sent again",
  retryable: true,
};

export class Outcomes {
  readonly #revocations: Revocations;

  constructor(
    private readonly gateways: Gateways,
    private readonly directory: Directory,
  ) {
    this.#revocations = new Revocations(gateways, directory);
  }

  /** What was done. Otherwise this throws `Refused` or `OutcomeUnknown`. */
  async decide(signed: Signed, report: Report, expires = 0): Promise<Done> {
    if (report.type === "unsent") throw new Refused(report.reason);
    if (report.type === "unknown") throw new OutcomeUnknown(signed, report.cause);
    const { command } = signed;
    const isBelieved = this.directory.trustsGateway || !isHarmfulTwice(command.action);
    let receipt: Receipt | null;
    /** Why every copy was turned away, which says more than that the command then expired. */
    let turnedAway: Reason | undefined;
    if (report.type === "done") {
      if (isBelieved || !leavesUndone(command.action, report.done)) return report.done;
      receipt = await this.#receipt(command);
    } else if (report.type === "refused") {
      const isLate = report.reason.code === "deadline_passed";
      if (isBelieved || (isLate && (await this.#revoke(command)))) throw new Refused(report.reason);
      // A copy of a command that is too new could run after an activation.
      if (report.reason.code === "not_activated") turnedAway = report.reason;
      receipt = await (turnedAway
        ? this.#finalReceipt(command, false, expires)
        : this.#receipt(command));
    } else {
      if (isBelieved && report.wasOnlyShed) throw new Refused(SHED);
      if (report.wasOnlyShed) turnedAway = SHED;
      receipt = await this.#finalReceipt(command, report.wasOnlyShed, expires);
    }
    if (!receipt) {
      const claim = report.type === "refused" ? report.reason.code : "that it was not done in full";
      throw new OutcomeUnknown(signed, `the gateway says ${claim}, but no replica confirms it`);
    }
    if ("done" in receipt) return receipt.done;
    const { error } = receipt;
    if (error.code === "outcome_forgotten")
      throw new OutcomeUnknown(signed, error.message ?? error.code);
    throw new Refused(turnedAway && error.code === "deadline_passed" ? turnedAway : error);
  }

  /** Each gateway's answer about a command, if a replica in the deployment file has signed it. */
  async *signed(ledger: LedgerId, command: CommandId): AsyncGenerator<SignedOutcome> {
    const { id: deployment, ledger: ledgers } = this.directory.deployment;
    const replicas = ledgers[ledger]?.replica.map((it) => it.identity) ?? [];
    const request = { params: { path: { ledger: String(ledger) } }, body: { command, replicas } };
    const ask = async (url: string) => {
      const answer = await body(
        this.gateways.only(url).POST("/v1/ledgers/{ledger}/outcome", request),
      );
      const { stamp, receipt, replica, signature } = answer;
      const bytes = outcomeBytes({ deployment, ledger, command, stamp, receipt });
      return replicas.includes(replica) && (await verify(replica, signature, bytes)) && answer;
    };
    for (const url of new Set([this.gateways.current, ...this.gateways.urls])) {
      const outcome = await ask(url).catch(() => null);
      if (outcome) yield outcome;
    }
  }

  /** Whether it is an order that opens risk, and a replica signs that it can now never run. */
  async #revoke(command: Command): Promise<boolean> {
    const isOrder = command.ledger === VENUE && opensRisk(command.action);
    return isOrder && this.#revocations.revoke(await idOf(command));
  }

  /** There is none while the command may still run, or if no replica says. */
  async #receipt(command: Command): Promise<Receipt | null> {
    for await (const outcome of this.signed(command.ledger, await idOf(command))) {
      const receipt = JSON.parse(outcome.receipt) as Receipt | null;
      if (receipt) return receipt;
    }
    return null;
  }

  /** A gateway still has the bytes, so one that has not run can until it is revoked or `expires`. */
  async #finalReceipt(
    command: Command,
    wasShed: boolean,
    expires: number,
  ): Promise<Receipt | null> {
    const ask = async () =>
      wasShed && (await this.#revoke(command)) ? { error: SHED } : this.#receipt(command);
    let receipt = await ask();
    const waitMs = expires - now();
    if (receipt || waitMs > this.gateways.patienceMs) return receipt;
    await sleep(waitMs);
    const givesUp = now() + Math.min(ATTEMPT_MS, this.gateways.patienceMs);
    for (let asked = 0; !receipt && now() < givesUp && !this.gateways.isClosed; asked++) {
      await sleep(backoffMs(asked));
      receipt = await ask();
    }
    return receipt;
  }
}

async function idOf(command: Command): Promise<CommandId> {
  const { signer, request, deadline } = command;
  return { signer, request, deadline, digest: await sha256(signingBytes(command)) };
}

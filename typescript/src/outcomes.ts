/**
 * Decides what became of a command, by the rule in docs/outcome-cases.json.
 *
 * A gateway could drop a command and call it done, or pass it on and call it refused. So unless it is
 * trusted, only a receipt that a replica has signed counts.
 */

import { resultBytes, signerOf } from "./answers.js";
import { outcomeBytes, signingBytes } from "./encoding.js";
import { OutcomeUnknown, type Reason, Refused } from "./errors.js";
import { type Gateways, body } from "./gateways.js";
import { sha256 } from "./keys.js";
import { Lists } from "./lists.js";
import type { Report } from "./outbox.js";
import type { Reads } from "./reads.js";
import type { Command, CommandId, Done, Signed, SignedAnswer } from "./schema.js";
import { ATTEMPT_MS, backoffMs, now, sleep } from "./time.js";

type Receipt = { done: Done } | { error: Reason };

const SHED: Reason = {
  code: "overloaded",
  message: "it was shed under load, and was not sent again",
  retryable: true,
};

export class Outcomes {
  readonly #lists: Lists;

  constructor(
    private readonly gateways: Gateways,
    private readonly reads: Reads,
  ) {
    this.#lists = new Lists(gateways, reads);
  }

  /** What was done. Otherwise this throws `Refused` or `OutcomeUnknown`. `bar` can stop a shed order. */
  async decide(
    signed: Signed,
    report: Report,
    expires = 0,
    bar?: () => Promise<void>,
  ): Promise<Done> {
    if (report.type === "unsent") throw new Refused(report.reason);
    if (report.type === "unknown")
      throw new OutcomeUnknown(signed, report.cause, report.isForgotten);
    const { command } = signed;
    const [url, envelope] = [this.gateways.current, "envelope" in report && report.envelope];
    const isBelieved =
      this.reads.trustsGateway || (envelope && (await this.#isSigned(command, envelope)));
    if (!isBelieved && (envelope || report.type === "done")) this.gateways.leave(url);
    let receipt: Receipt | null;
    /** Why every copy was turned away, which says more than that the command then expired. */
    let turnedAway: Reason | undefined;
    if (report.type === "done") {
      if (isBelieved) return report.done;
      receipt = await this.#receipt(command);
    } else if (report.type === "refused") {
      const isLate = report.reason.code === "deadline_passed";
      if (isBelieved || (isLate && (await this.#isListed(command))))
        throw new Refused(report.reason);
      // A copy of a command that is too new could run after an activation.
      if (report.reason.code === "not_activated") turnedAway = report.reason;
      receipt = await (turnedAway
        ? this.#finalReceipt(command, false, expires)
        : this.#receipt(command));
    } else {
      if (isBelieved && report.wasOnlyShed) throw new Refused(SHED);
      if (report.wasOnlyShed) turnedAway = SHED;
      const mayBeListed = report.wasOnlyShed && (await this.#lists.mayName(command));
      if (mayBeListed) await bar?.();
      receipt = await this.#finalReceipt(command, mayBeListed, expires);
    }
    if (!receipt) {
      const claim = report.type === "refused" ? report.reason.code : `that it was ${report.type}`;
      throw new OutcomeUnknown(signed, `the gateway says ${claim}, but no replica confirms it`);
    }
    if ("done" in receipt) return receipt.done;
    const { error } = receipt;
    if (error.code === "outcome_forgotten")
      throw new OutcomeUnknown(signed, error.message ?? error.code, true);
    throw new Refused(turnedAway && error.code === "deadline_passed" ? turnedAway : error);
  }

  async #isSigned(command: Command, envelope: SignedAnswer): Promise<boolean> {
    const [{ ledger }, { deployment, replicas }] = [command, this.reads];
    const digest = await sha256(signingBytes(command));
    const bytes = resultBytes({ deployment: deployment.id, ledger }, digest, envelope);
    const signer = await signerOf(bytes, envelope);
    if (!signer) return false;
    const believes = (url: string) => replicas.believes(ledger, url, signer);
    return this.gateways.ask(believes, () => false).catch(() => false);
  }

  async #isListed(command: Command): Promise<boolean> {
    return (await this.#lists.mayName(command)) && this.#lists.names(await idOf(command));
  }

  /** There is none while the command may still run, or if no replica says. */
  async #receipt(command: Command): Promise<Receipt | null> {
    const [{ ledger }, id] = [command, await idOf(command)];
    const { deployment, trustsGateway } = this.reads;
    const ask = async (url: string) => {
      const replicas = trustsGateway ? [] : await this.reads.replicas.believed(ledger, url);
      const request = {
        params: { path: { ledger: String(ledger) } },
        body: { command: id, replicas },
      };
      const told = await body(
        this.gateways.only(url).POST("/v1/ledgers/{ledger}/outcome", request),
      );
      const { stamp, receipt } = told;
      const bytes = outcomeBytes({
        deployment: deployment.id,
        ledger,
        command: id,
        stamp,
        receipt,
      });
      const isTrue = trustsGateway || replicas.includes((await signerOf(bytes, told)) ?? "");
      return isTrue ? (JSON.parse(receipt) as Receipt | null) : null;
    };
    for (const url of new Set([this.gateways.current, ...this.gateways.urls])) {
      const receipt = await ask(url).catch(() => null);
      if (receipt) return receipt;
    }
    return null;
  }

  /** A gateway still has the bytes, so one that has not run can until it is barred or `expires`. */
  async #finalReceipt(
    command: Command,
    mayBeListed: boolean,
    expires: number,
  ): Promise<Receipt | null> {
    const ask = async () =>
      mayBeListed && (await this.#isListed(command)) ? { error: SHED } : this.#receipt(command);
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

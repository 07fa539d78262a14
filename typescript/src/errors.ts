/** What can go wrong. `Refused` means that nothing happened, and `OutcomeUnknown` does not. */

import type { Fault, Refusal, Signed } from "./schema.js";

/** The `error` of an answer. */
export type Reason = (Refusal | { code: Fault }) & { message?: string; retryable?: boolean };

export class TidewaterError extends Error {}

/** A final no. `code` is stable, and `details` has its fields, such as `needed`. */
export class Refused extends TidewaterError {
  override readonly name = "Refused";
  readonly code: Reason["code"];
  /** Whether the same call may succeed later. */
  readonly retryable: boolean;

  constructor(readonly details: Reason) {
    super(details.message ?? details.code);
    this.code = details.code;
    this.retryable = details.retryable ?? false;
  }
}

/** No gateway answered a read in time. If a command needed that read, nothing was signed. */
export class Unreachable extends TidewaterError {
  override readonly name = "Unreachable";
}

/** An outside signer threw an error, took too long or gave a wrong signature. */
export class SignerFailed extends TidewaterError {
  override readonly name = "SignerFailed";

  constructor(cause: string, options?: ErrorOptions) {
    super(`the signer failed, so nothing was sent: ${cause}`, options);
  }
}

/** A gateway contradicts a signature, the deployment file or this machine's clock. */
export class FalseAnswer extends TidewaterError {
  override readonly name = "FalseAnswer";
}

/** The command may have run, or may yet. `resend` takes `signed`, and cannot run it twice. */
export class OutcomeUnknown extends TidewaterError {
  override readonly name = "OutcomeUnknown";

  constructor(
    readonly signed: Signed,
    cause: string,
    /** Whether the ledger is said to have forgotten its result, so that resending will not tell. */
    readonly isForgotten = false,
  ) {
    super(`the command may or may not have run: ${cause}`);
  }
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

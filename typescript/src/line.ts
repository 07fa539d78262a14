/**
 * Keeps one ledger's calls in order while they read and sign side by side. Whatever fails while a call
 * is in the line, nothing was sent.
 */

import { Refused } from "./errors.js";
import type { Signed } from "./schema.js";
import { now } from "./time.js";

interface Call {
  /** It has this once it is signed. */
  send?: () => void;
  fail: (error: unknown) => void;
  timer?: ReturnType<typeof setTimeout>;
}

export class Line {
  readonly #waiting = new Set<Call>();

  /**
   * Has `send` called once the command is signed and the earlier ones have left. When a cancel
   * `insists`, those that are still reading or signing fail.
   */
  pass<T>(
    signing: Promise<Signed>,
    send: (signed: Signed) => Promise<T>,
    insists?: number,
  ): Promise<T> {
    return new Promise((resolve, reject) => {
      const call: Call = { fail: reject };
      this.#waiting.add(call);
      const ready = (signed: Signed) => {
        call.send = () => resolve(send(signed));
        this.#advance();
        if (insists !== undefined && this.#waiting.has(call))
          call.timer = setTimeout(() => this.#clearWay(call), Math.max(insists - now(), 0));
      };
      signing.then(ready, (error: unknown) => {
        this.#waiting.delete(call);
        call.fail(error);
        this.#advance();
      });
    });
  }

  #advance(): void {
    for (const call of this.#waiting) {
      if (!call.send) return;
      this.#waiting.delete(call);
      clearTimeout(call.timer);
      call.send();
    }
  }

  #clearWay(cancel: Call): void {
    const cause = "a later cancel could not wait for it";
    const message = `it was not sent, since ${cause}`;
    for (const call of this.#waiting) {
      if (call === cancel) break;
      if (call.send) continue;
      this.#waiting.delete(call);
      call.fail(new Refused({ code: "unavailable", cause, message, retryable: true }));
    }
    this.#advance();
  }
}

/**
 * The commands whose outcomes this browser has yet to learn. They outlast a reload and a closed tab.
 *
 * Each belongs to one tab, which holds a lock for as long as it is open. Otherwise a tab could resend
 * a command that another is about to call refused.
 */

import { type Done, OutcomeUnknown, type Signed } from "../src/index.js";

interface Stored {
  lock: string;
  signed: Signed;
}

const FOR_GOOD = new Promise<never>(() => {});

export class Unsettled {
  readonly #lock = crypto.randomUUID();

  constructor(private readonly slot: string) {
    void navigator.locks.request(this.#lock, () => FOR_GOOD);
  }

  /** Keeps a command until `result` says what became of it. */
  keep(signed: Signed, result: Promise<Done>): void {
    localStorage.setItem(this.#nameOf(signed), JSON.stringify({ lock: this.#lock, signed }));
    result.then(
      () => this.forget(signed),
      (error) => error instanceof OutcomeUnknown || this.forget(signed),
    );
  }

  forget(signed: Signed): void {
    localStorage.removeItem(this.#nameOf(signed));
  }

  /** From now on, passes `take` the commands of each tab that is gone. */
  adopt(take: (signed: Signed) => void): void {
    const watched = new Set<string>([this.#lock]);
    const watch = () => {
      for (const { lock } of this.#all()) {
        if (watched.has(lock)) continue;
        watched.add(lock);
        void navigator.locks.request(lock, () => {
          for (const it of this.#all()) if (it.lock === lock) take(it.signed);
          return FOR_GOOD;
        });
      }
    };
    addEventListener("storage", watch);
    watch();
  }

  #all(): Stored[] {
    const own = Object.entries(localStorage).filter(([name]) => name.startsWith(`${this.slot}/`));
    return own.map(([, text]) => JSON.parse(text as string) as Stored);
  }

  #nameOf({ signature }: Signed): string {
    return `${this.slot}/${signature}`;
  }
}

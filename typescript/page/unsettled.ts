/**
 * The commands whose outcomes this browser has yet to learn. They outlast a reload, a closed tab and a sign-out.
 *
 * Each belongs to one tab, which holds a lock for as long as it is open. Otherwise a tab could resend
 * a command that another is about to call refused. Once that tab is gone, every other takes it on.
 * A tab also keeps its own copy, since another may settle the command while this one reloads.
 */

import { type Done, OutcomeUnknown, type Signed } from "../src/index.js";

interface Stored {
  lock: string;
  /** Greater than that of each command that was unsettled when this one was first sent. */
  place: number;
  signed: Signed;
}

const stores = () => [sessionStorage, localStorage];
const FOR_GOOD = new Promise<never>(() => {});

export class Unsettled {
  readonly #lock = crypto.randomUUID();

  constructor(private readonly slot: string) {
    void navigator.locks.request(this.#lock, () => FOR_GOOD);
  }

  /** Keeps a command until `result` says what became of it. */
  keep(signed: Signed, result: Promise<Done>): void {
    const all = this.#all();
    const kept = all.find((it) => it.signed.signature === signed.signature);
    const place = kept?.place ?? (all.at(-1)?.place ?? 0) + 1;
    const text = JSON.stringify({ lock: this.#lock, place, signed } satisfies Stored);
    for (const store of stores()) store.setItem(this.#nameOf(signed), text);
    result.then(
      () => this.forget(signed),
      (error) => error instanceof OutcomeUnknown || this.forget(signed),
    );
  }

  forget(signed: Signed): void {
    for (const store of stores()) store.removeItem(this.#nameOf(signed));
  }

  /** From now on, passes `take` the commands of each tab that is gone, in the order sent. */
  adopt(take: (signed: Signed) => void): void {
    const watched = new Set<string>([this.#lock]);
    const taken = new Set<string>();
    const watch = () => {
      for (const { lock } of this.#all()) {
        if (watched.has(lock)) continue;
        watched.add(lock);
        void navigator.locks.request(lock, { mode: "shared" }, () => {
          for (const it of this.#all()) {
            if (it.lock !== lock || taken.has(it.signed.signature)) continue;
            taken.add(it.signed.signature);
            take(it.signed);
          }
          return FOR_GOOD;
        });
      }
    };
    addEventListener("storage", watch);
    watch();
  }

  #all(): Stored[] {
    const entries = stores().flatMap((it) => Object.entries(it));
    const own = entries.filter(([name]) => name.startsWith(`${this.slot}/`));
    const all = own.map(([, text]) => JSON.parse(text as string) as Stored);
    return all.sort((a, b) => a.place - b.place);
  }

  #nameOf({ signature }: Signed): string {
    return `${this.slot}/${signature}`;
  }
}

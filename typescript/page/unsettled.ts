/** The commands whose outcomes this tab has yet to learn. They outlast a reload. */

import { type Done, OutcomeUnknown, type Signed } from "../src/index.js";

export class Unsettled {
  constructor(private readonly slot: string) {}

  all(): Signed[] {
    return JSON.parse(sessionStorage.getItem(this.slot) ?? "[]") as Signed[];
  }

  /** Keeps a command until `result` says what became of it. */
  keep(signed: Signed, result: Promise<Done>): void {
    this.#replace(signed, [signed]);
    result.then(
      () => this.forget(signed),
      (error) => error instanceof OutcomeUnknown || this.forget(signed),
    );
  }

  forget(signed: Signed): void {
    this.#replace(signed, []);
  }

  #replace({ signature }: Signed, added: Signed[]): void {
    const others = this.all().filter((it) => it.signature !== signature);
    sessionStorage.setItem(this.slot, JSON.stringify([...others, ...added]));
  }
}

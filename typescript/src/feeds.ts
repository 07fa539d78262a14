/** Feeds that carry on, without a gap, across broken sockets and gateways. */

import { type Reason, Refused, Unreachable, messageOf } from "./errors.js";
import { type Gateways, OF_ONE_GATEWAY } from "./gateways.js";
import type { BlockInfo, Event, FeedTopic, LedgerId, Resume, View } from "./schema.js";
import type { Message, Sockets } from "./sockets.js";
import { backoffMs } from "./time.js";

const PASSING_TROUBLE = ["unavailable", "overloaded", "not_leader"];

export interface FeedListener {
  /** The whole state, which replaces whatever came before. One can come at any point. */
  snapshot(view: View, at: BlockInfo): void;
  /** One block's events. */
  update?(events: Event[], at: BlockInfo): void;
  /** `Refused` ends the feed. After `Unreachable` it keeps trying. */
  error(error: Refused | Unreachable): void;
  /** The feed is live again after `Unreachable`. */
  resumed?(): void;
}

/** A restore also takes the numbers back, but in a later term. */
function isBefore(block: BlockInfo, other: BlockInfo): boolean {
  return block.number < other.number && block.stamp <= other.stamp && block.term <= other.term;
}

export class Feed {
  #url: string;
  #resume: Resume | null = null;
  /** The block of the last snapshot or update that the listener was given. */
  #shown?: BlockInfo;
  /** The gateways that have refused it for a lack of their own, since it was last live. */
  readonly #lacking = new Set<string>();
  #failures = 0;
  #isClosed = false;
  /** Ends the subscription, or the wait for the next one. */
  #cancel?: () => void;

  constructor(
    private readonly gateways: Gateways,
    private readonly sockets: Sockets,
    private readonly ledger: LedgerId,
    private readonly topic: FeedTopic,
    private readonly listener: FeedListener,
  ) {
    this.#url = gateways.current;
    void this.#subscribe();
  }

  close(): void {
    this.#isClosed = true;
    this.#cancel?.();
  }

  async #subscribe(): Promise<void> {
    try {
      const socket = await this.sockets.open(this.#url);
      if (this.#isClosed) return;
      const id = socket.subscribe(this.ledger, this.topic, this.#resume, {
        hear: (message) => this.#hear(message),
        lose: (cause) => this.#retry(cause),
      });
      this.#cancel = () => socket.forget(id);
    } catch (error) {
      this.#retry(messageOf(error));
    }
  }

  #hear(message: Message): void {
    const last = this.#resume;
    if (message.type === "error") return this.#refuse(message.error);
    if (message.type === "update" && message.sequence - 1 !== last?.sequence) {
      return this.#retry("an update is missing");
    }
    if (message.type === "snapshot" || message.type === "update") {
      const { sequence, at } = message;
      if (this.#shown && isBefore(at, this.#shown)) return this.#retry("the gateway is behind");
      this.#shown = at;
      this.#resume = { sequence, block: at.number, stamp: at.stamp };
      if (message.type === "snapshot") this.listener.snapshot(message.view, at);
      else this.listener.update?.(message.events, at);
    } else if (message.type === "mark" && last && message.block > last.block) {
      this.#resume = { ...last, block: message.block, stamp: message.stamp };
    } else {
      return;
    }
    if (this.#failures) this.listener.resumed?.();
    this.#failures = 0;
    this.#lacking.clear();
  }

  #refuse(reason: Reason): void {
    const mayBeElsewhere =
      OF_ONE_GATEWAY.includes(reason.code) &&
      this.#lacking.add(this.#url).size < this.gateways.urls.length;
    if (mayBeElsewhere || PASSING_TROUBLE.includes(reason.code)) {
      return this.#retry(reason.message ?? reason.code);
    }
    this.close();
    this.listener.error(new Refused(reason));
  }

  #retry(cause: string): void {
    this.#cancel?.();
    if (this.#isClosed || this.gateways.isClosed) return;
    // Commands stay where they are, since this gateway may lack only this feed's ledger.
    this.#url = this.gateways.after(this.#url);
    const timer = setTimeout(() => void this.#subscribe(), backoffMs(this.#failures++));
    this.#cancel = () => clearTimeout(timer);
    // A listener that throws must not keep a socket's other users from hearing that it has ended.
    queueMicrotask(() => this.#isClosed || this.listener.error(new Unreachable(cause)));
  }
}

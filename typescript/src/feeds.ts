/** Feeds that carry on, without a gap, across broken sockets and gateways. */

import { type Reason, Refused, Unreachable, messageOf } from "./errors.js";
import { type Gateways, OF_ONE_GATEWAY } from "./gateways.js";
import { ALL, type Reads, VENUE } from "./reads.js";
import type { BlockInfo, Event, FeedTopic, LedgerId, Query, Resume, View } from "./schema.js";
import type { Message, Sockets } from "./sockets.js";
import { backoffMs } from "./time.js";

const PASSING_TROUBLE = ["unavailable", "overloaded", "not_leader"];
/** A feed starts again if this many updates come while it reads a long snapshot. */
const HELD_MAX = 100_000;

export interface FeedListener {
  /** Whether a large account's snapshot may leave out its orders, claims and liens. */
  brief?: boolean;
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

/** The read that gives what a topic's snapshot has, or of an account that without its lists. */
function stateQuery(ledger: LedgerId, topic: FeedTopic, isBrief?: boolean): Query {
  const listed = { limit: isBrief ? 0 : ALL };
  if ("account" in topic) {
    const [{ account }, orders] = [topic, topic.type === "account" ? listed : {}];
    return ledger === VENUE
      ? { type: "account_part", account, orders, claims: listed }
      : { type: "holdings_part", owner: account, liens: listed };
  }
  if (topic.type === "book") return { ...topic, depth: ALL };
  if (topic.type === "trades") return topic;
  return { type: topic.type === "prices" ? "listings" : "ledger" };
}

export class Feed {
  #url: string;
  #resume: Resume | null = null;
  /** The block of the last snapshot or update that the listener was given. */
  #shown?: BlockInfo;
  /** The stamp of the last long snapshot, which was read ahead of the feed. */
  #readThrough = -1;
  /** What has come while one is being read. */
  #held?: Message[];
  /** The gateways that have refused it for a lack of their own, since it was last live. */
  readonly #lacking = new Set<string>();
  #failures = 0;
  #isClosed = false;
  /** Ends the subscription, or the wait for the next one. */
  #cancel?: () => void;

  constructor(
    private readonly gateways: Gateways,
    private readonly sockets: Sockets,
    private readonly reads: Reads,
    private readonly ledger: LedgerId,
    private readonly topic: FeedTopic,
    private readonly listener: FeedListener,
  ) {
    this.#url = gateways.current;
    void this.#subscribe();
  }

  close(): void {
    this.#isClosed = true;
    this.#held = undefined;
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
    if (this.#held) {
      if (this.#held.push(message) > HELD_MAX) this.#retry("it runs ahead of its snapshot");
      return;
    }
    if (message.type === "long_snapshot") return void this.#readSnapshot(message);
    if (message.type === "error") return this.#refuse(message.error);
    if (message.type === "update" && message.sequence - 1 !== last?.sequence) {
      return this.#retry("an update is missing");
    }
    if (message.type === "snapshot" || message.type === "update") {
      const { sequence, at } = message;
      const place = { sequence, block: at.number, stamp: at.stamp };
      if (at.stamp <= this.#readThrough) return void (this.#resume = place);
      if (this.#shown && isBefore(at, this.#shown)) return this.#retry("the gateway is behind");
      [this.#shown, this.#resume] = [at, place];
      if (message.type === "snapshot") this.listener.snapshot(message.view, at);
      else this.listener.update?.(message.events, at);
    } else if (message.type === "mark" && last && message.block > last.block) {
      this.#resume = { ...last, block: message.block, stamp: message.stamp };
    } else {
      return;
    }
    this.#noteLive();
  }

  /** By HTTP, where it is timed by its progress, and holds up no command and no other feed. */
  async #readSnapshot({ sequence, block, stamp }: Resume): Promise<void> {
    const place = { sequence, block, stamp };
    if ((stamp ?? 0) <= this.#readThrough) return void (this.#resume = place);
    const held: Message[] = (this.#held = []);
    const query = stateQuery(this.ledger, this.topic, this.listener.brief);
    const read = await this.reads.query(this.ledger, query).catch((error: unknown) => {
      if (this.#held === held) this.#retry(messageOf(error));
    });
    if (!read || this.#held !== held) return;
    const [{ at, value }, subscription] = [read, this.#cancel];
    [this.#held, this.#shown, this.#resume, this.#readThrough] = [undefined, at, place, at.stamp];
    this.listener.snapshot({ type: query.type.replace("_part", ""), value } as View, at);
    this.#noteLive();
    for (const message of held)
      if (!this.#isClosed && this.#cancel === subscription) this.#hear(message);
  }

  #noteLive(): void {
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
    this.#held = undefined;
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

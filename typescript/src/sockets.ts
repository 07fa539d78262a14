/** One WebSocket to a gateway, which all of a client's commands and feeds share. */

import { WebSocket } from "isows";
import { Unreachable } from "./errors.js";
import { CLOSED, type Gateways } from "./gateways.js";
import type { FeedMessage, FeedTopic, LedgerId, Resume } from "./schema.js";
import { ATTEMPT_MS } from "./time.js";

/** A gateway that knows the second leaves long snapshots to HTTP, where their progress can be seen. */
const PROTOCOLS = ["tidewater.commands", "tidewater.short-snapshots"];
/** How often feeds ask how far they have come, so that a quiet one can resume from there. */
const MARK_MS = 1_000;
/** A socket is given up once a mark has waited this long behind other messages. */
const BACKLOG_MAX_MS = 3_000;

/** A gateway adds these two to each snapshot and update, which its readers share. */
export type Message = FeedMessage & { id?: number; sequence: number };

export interface Listener {
  hear(message: Message): void;
  /** The socket has ended. */
  lose(cause: string): void;
}

export class Socket {
  /** Rejects if the socket ends before it opens. */
  readonly opened: Promise<void>;
  hasEnded = false;
  readonly #socket: WebSocket;
  readonly #listeners = new Map<number, Listener>();
  /** A mark that was asked for before a subscription says nothing about it. */
  readonly #feeds = new Map<number, { ledger: LedgerId; marksBefore: number }>();
  readonly #heartbeat = setInterval(() => this.#beat(), MARK_MS);
  #failToOpen?: (error: Error) => void;
  #lastId = 0;
  #marksAsked = 0;
  #marksAnswered = 0;
  #lastMarkedLedger = Infinity;
  /** Counted and not timed, since a hidden tab's timers may fire once a minute. */
  #silentBeats = 0;
  /** For how many beats other messages have come ahead of the mark that is awaited, if one is. */
  #lateBeats?: number;

  constructor(readonly url: string) {
    this.#socket = new WebSocket(`${url.replace("http", "ws")}/v1/feeds`, PROTOCOLS);
    this.opened = new Promise((resolve, reject) => {
      this.#socket.onopen = () => resolve();
      this.#failToOpen = reject;
    });
    this.#socket.onmessage = (event) => this.#read(String(event.data));
    this.#socket.onerror = () => this.end("the socket failed");
    this.#socket.onclose = () => this.end("the socket closed");
  }

  /** Sends the JSON text of a signed command. Later commands get higher ids. */
  command(signed: string, signedResult: boolean, listener: Listener): number {
    const id = this.#listen(listener);
    const asks = signedResult ? ',"signed_result":true' : "";
    this.#send(`{"type":"command","id":${id}${asks},"signed":${signed}}`);
    return id;
  }

  subscribe(ledger: LedgerId, topic: FeedTopic, resume: Resume | null, listener: Listener): number {
    const id = this.#listen(listener);
    this.#feeds.set(id, { ledger, marksBefore: this.#marksAsked });
    this.#send(JSON.stringify({ type: "subscribe", id, ledger, topic, resume }));
    return id;
  }

  /** Stops listening to `id`, and ends its subscription if it is one. */
  forget(id: number): void {
    this.#listeners.delete(id);
    if (this.#feeds.delete(id)) this.#send(JSON.stringify({ type: "unsubscribe", id }));
  }

  end(why: string): void {
    if (this.hasEnded) return;
    this.hasEnded = true;
    clearInterval(this.#heartbeat);
    this.#socket.close();
    const cause = `${this.url}: ${why}`;
    this.#failToOpen?.(new Unreachable(cause));
    const listeners = [...this.#listeners.values()];
    this.#listeners.clear();
    for (const listener of listeners) listener.lose(cause);
  }

  #listen(listener: Listener): number {
    if (this.hasEnded) queueMicrotask(() => listener.lose(`${this.url}: the socket closed`));
    else this.#listeners.set(this.#lastId + 1, listener);
    return ++this.#lastId;
  }

  #send(text: string): void {
    if (!this.hasEnded) this.#socket.send(text);
  }

  #read(text: string): void {
    this.#silentBeats = 0;
    let message: Message;
    try {
      message = { ...(JSON.parse(text) as Message) };
    } catch {
      return this.end("it sent something that is not JSON");
    }
    if (message.type === "mark") this.#lateBeats = undefined;
    if (message.type !== "mark") return this.#listeners.get(message.id ?? 0)?.hear(message);
    // A request gets a mark for each ledger in rising order, so this never counts too many.
    if (message.ledger <= this.#lastMarkedLedger) this.#marksAnswered++;
    this.#lastMarkedLedger = message.ledger;
    for (const [id, { ledger, marksBefore }] of this.#feeds) {
      if (ledger === message.ledger && marksBefore < this.#marksAnswered) {
        this.#listeners.get(id)?.hear(message);
      }
    }
  }

  #beat(): void {
    const isOpen = this.#socket.readyState === WebSocket.OPEN;
    if (isOpen && !this.#feeds.size) return;
    if (++this.#silentBeats * MARK_MS > ATTEMPT_MS) return this.end("it did not answer");
    if (!isOpen) return;
    if (this.#lateBeats === undefined) {
      this.#lateBeats = 0;
      this.#marksAsked++;
      this.#send('{"type":"mark"}');
    } else if (this.#silentBeats === 1 && ++this.#lateBeats * MARK_MS >= BACKLOG_MAX_MS) {
      this.end("its feeds run late");
    }
  }
}

/** A client's sockets: at most one to each gateway, opened when it is needed. */
export class Sockets {
  readonly #sockets = new Map<string, Socket>();

  constructor(private readonly gateways: Gateways) {}

  async open(url: string): Promise<Socket> {
    if (this.gateways.isClosed) throw new Unreachable(CLOSED);
    let socket = this.#sockets.get(url);
    if (!socket || socket.hasEnded) this.#sockets.set(url, (socket = new Socket(url)));
    await socket.opened;
    return socket;
  }

  close(): void {
    for (const socket of this.#sockets.values()) socket.end(CLOSED);
  }
}

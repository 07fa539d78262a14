/** A stand-in that follows a script from docs/failover-cases.json. */

import type { ServerResponse } from "node:http";
import type { WebSocket } from "ws";
import type { FeedRequest } from "../src/index.js";
import { sleep } from "../src/time.js";
import { StandIn } from "./stand-in.js";

type FeedStep =
  { snapshot: number; term?: number; stamp?: number } | { error: string } | "lost" | "late";

export interface Script {
  commands?: string[];
  reads?: "whole" | "cut" | "stalled" | "partial";
  clock?: "slow" | "sleeps";
  feeds?: FeedStep[][];
}

export function nthOrLast<T>(list: T[] | undefined, index: number): T | undefined {
  return list?.[index] ?? list?.at(-1);
}

export class ScriptedGateway extends StandIn {
  #subscriptions = 0;
  #clockReads = 0;
  #isLate = false;

  constructor(
    /** It signs its reads with this. */
    private readonly number: number,
    private readonly script: Script,
    private readonly sleepClient: () => void,
  ) {
    super();
  }

  protected override async serve(path: string, body: string, response: ServerResponse) {
    const { clock, reads } = this.script;
    if (path.endsWith("/clock") && clock === "slow") await sleep(3_100);
    if (path.endsWith("/clock") && clock === "sleeps" && !this.#clockReads++) this.sleepClient();
    if (!path.startsWith("/v1/accounts/")) return super.serve(path, body, response);
    const [from, ledgers] = [
      this.number,
      [{ ledger: 1, error: reads === "partial" ? "silent" : null }],
    ];
    const text = JSON.stringify(
      path.endsWith("/collateral") ? { from, ledgers } : { value: { from } },
    );
    response.writeHead(200, { "content-type": "application/json", "content-length": text.length });
    if (reads !== "cut" && reads !== "stalled") response.end(text);
    else response.write(text.slice(0, 5), () => reads === "cut" && response.socket?.end());
  }

  protected override hear(socket: WebSocket, request: FeedRequest): void {
    super.hear(socket, request);
    if (request.type === "mark" && !this.#isLate)
      socket.send(JSON.stringify({ type: "mark", ledger: 0, block: 0, stamp: 0 }));
    if (request.type !== "subscribe") return;
    let [sequence, block] = [(request.resume?.sequence ?? -1) + 1, 0];
    const send = (message: object, term = 1, stamp = block) => {
      const at = { number: block, term, stamp };
      socket.send(JSON.stringify({ id: request.id, sequence: sequence++, at, ...message }));
    };
    for (const step of nthOrLast(this.script.feeds, this.#subscriptions++) ?? []) {
      if (step === "lost") {
        socket.close();
      } else if (step === "late") {
        this.#isLate = true;
        const timer = setInterval(() => (block++, send({ type: "update", events: [] })), 50);
        socket.on("close", () => clearInterval(timer));
      } else if ("error" in step) {
        send({ type: "error", error: { code: step.error } });
      } else {
        block = step.snapshot;
        send({ type: "snapshot" }, step.term, step.stamp);
      }
    }
  }
}

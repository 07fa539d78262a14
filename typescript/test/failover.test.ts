/** The table of what a client does when its gateways fail. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { type Action, type Client, OutcomeUnknown, Refused } from "../src/index.js";
import { type Script, ScriptedGateway, nthOrLast } from "./scripted-gateway.js";
import { type Answer, TABLE, readDoc } from "./stand-in.js";

type Step =
  | { call: string[]; outcomes: string[] }
  | { read: "account" | "collateral"; from: number }
  | { feed: number[]; ends?: string };

const { cases, done, ...added } = readDoc("failover-cases.json") as {
  actions: Record<string, Action>;
  done: Record<string, string>;
  answers: Record<string, Answer>;
  cases: {
    name: string;
    patience?: number;
    gateways: Script[];
    steps: Step[];
    heard?: string[][];
  }[];
};
const ACTIONS = { ...TABLE.actions, ...added.actions };

const nameOf = ({ action }: { action: Action }) =>
  Object.keys(ACTIONS).find((it) => isDeepStrictEqual(ACTIONS[it], action))!;

async function outcomeOf(client: Client, action: string): Promise<string> {
  try {
    await client.execute(0, ACTIONS[action]!);
    return "done";
  } catch (error) {
    return error instanceof OutcomeUnknown ? "unknown" : ((error as Refused).code ?? String(error));
  }
}

/** The blocks of a feed's first snapshots, and the code of a refusal that comes among them. */
function firstOfFeed(client: Client, count: number): Promise<unknown[]> {
  return new Promise((resolve) => {
    const seen: unknown[] = [];
    const see = (it: unknown) => seen.push(it) === count && resolve([...seen]);
    client.subscribe(
      { type: "book", market: 0 },
      {
        snapshot: (_, at) => see(at.number),
        error: (it) => it instanceof Refused && resolve([...seen, it.code]),
      },
    );
  });
}

async function check(client: Client, step: Step): Promise<void> {
  if ("call" in step) {
    assert.deepEqual(
      await Promise.all(step.call.map((it) => outcomeOf(client, it))),
      step.outcomes,
    );
  } else if ("read" in step) {
    assert.equal(((await client[step.read]()) as { from?: number }).from, step.from);
  } else {
    const wanted = step.ends ? [...step.feed, step.ends] : step.feed;
    assert.deepEqual(await firstOfFeed(client, wanted.length), wanted);
  }
}

for (const { name, patience = 60, gateways: scripts, steps, heard } of cases) {
  test(name, { timeout: 120_000 }, async (context) => {
    const wallClock = Date.now;
    const sleepClient = () => context.mock.method(Date, "now", () => wallClock() + 30_000);
    const gateways = scripts.map((script, number) => {
      const gateway = new ScriptedGateway(number, script, sleepClient);
      gateway.answers = { ...TABLE.answers, ...added.answers };
      gateway.answer = (copy) => {
        const answer = nthOrLast(script.commands, copy) ?? "done";
        return answer === "done" ? done[nameOf(gateway.commands[copy]!)] : answer;
      };
      return gateway;
    });
    const others = await Promise.all(gateways.slice(1).map((it) => it.start(context)));
    const options = { trustsGateway: true, patience: `${patience}s` };
    const client = await gateways[0]!.client(context, options, others);
    for (const step of steps) await check(client, step);
    if (heard)
      assert.deepEqual(
        gateways.map((it) => it.commands.map(nameOf)),
        heard,
      );
  });
}

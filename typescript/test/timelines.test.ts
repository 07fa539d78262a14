/** Whatever could do harm after a restore names the timeline before it. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Action, OutcomeUnknown } from "../src/index.js";
import { StandIn, TABLE, readDoc } from "./stand-in.js";

const { actions, cases } = readDoc("timeline-cases.json") as {
  actions: Record<string, Action>;
  cases: {
    name: string;
    action: string;
    version: number;
    term: number;
    restored_at: number | null;
    ending: string | null;
  }[];
};

for (const { name, action, version, term, restored_at: stamp, ending } of cases) {
  void test(name, async (context) => {
    const restores = stamp ? [{ stamp }] : [];
    const client = await Object.assign(new StandIn(), { version, term, restores }).client(context);
    const { request } = (await client.sign(0, actions[action]!)).command;
    assert.equal(request.length, 32);
    if (ending) assert.ok(request.endsWith(ending), request);
    else assert.doesNotMatch(request, /73617665643a|7465726d/);
  });
}

void test("a restore costs one unknown outcome", async (context) => {
  const gateway = Object.assign(new StandIn(), { version: 7 });
  gateway.answer = (copy) => (copy === 1 ? "signed outcome_forgotten" : "signed placed");
  const client = await gateway.client(context);
  const place = () => client.execute(0, TABLE.actions.order!);
  await place();
  gateway.term = 2;
  await assert.rejects(place(), OutcomeUnknown);
  await place();
  assert.deepEqual(
    gateway.commands.map((it) => parseInt(it.request.slice(-8), 16)),
    [1, 1, 2],
  );
});

void test("a cancel passes a close that cannot read, which is then never sent", async (context) => {
  const gateway = new StandIn();
  gateway.answer = () => "signed cancelled";
  const client = await gateway.client(context, { deadline: "4s" });
  gateway.isDeaf = true;
  const close = assert.rejects(client.execute(0, TABLE.actions.exit!), { code: "unavailable" });
  await client.execute(0, TABLE.actions.cancel!);
  await close;
  assert.deepEqual(
    gateway.commands.map((it) => it.action),
    [TABLE.actions.cancel],
  );
});

void test("a saved command names a term only after a restore", async (context) => {
  const gateway = Object.assign(new StandIn(), { version: 7, term: 3 });
  const client = await gateway.client(context);
  const name = async () => (await client.draft(0, actions.release!, "1h")).request.slice(-8);
  assert.equal(await name(), "00000000");
  gateway.restores = [{ stamp: 9 }];
  assert.equal(await name(), "00000006");
});

void test("a late order makes no later one wait for reads that fail", async (context) => {
  const gateway = new StandIn();
  gateway.answer = (copy) => (copy ? "signed placed" : "signed deadline_passed");
  const client = await gateway.client(context, { orderDeadline: "10s" });
  await assert.rejects(client.execute(0, TABLE.actions.order!), { code: "deadline_passed" });
  gateway.isDeaf = true;
  await client.execute(0, TABLE.actions.order!);
});

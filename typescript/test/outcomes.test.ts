/** The table of outcomes that the Rust and Python clients pass too. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { type Done, OutcomeUnknown, Refused } from "../src/index.js";
import { StandIn, TABLE, countOf } from "./stand-in.js";

async function outcomeOf(call: Promise<Done>): Promise<string | undefined> {
  try {
    const done = await call;
    return Object.entries(TABLE.answers).find(([, it]) =>
      isDeepStrictEqual(it.body.done, done),
    )?.[0];
  } catch (error) {
    if (error instanceof OutcomeUnknown) return "unknown";
    if (error instanceof Refused) return error.code;
    throw error;
  }
}

for (const it of TABLE.cases) {
  test(it.name, async (context) => {
    const [gateway, action] = [new StandIn(), TABLE.actions[it.action]!];
    gateway.answer = (copy) => it.answers[copy] ?? it.answers.at(-1);
    gateway.signed = it.signed;
    gateway.revoked = it.revoked;
    gateway.version = it.version;
    // Only where the client is meant to give up does its patience run out.
    const patience = it.outcome === "unknown" || !it.copies ? "1s" : "60s";
    const client = await gateway.client(context, { trustsGateway: it.trusted, patience });
    const call = it.saved ? client.resend(await client.sign(0, action)) : client.execute(0, action);
    assert.equal(await outcomeOf(call), it.outcome);
    const copies = gateway.commands;
    assert.deepEqual(copies, Array(it.copies ?? copies.length).fill(copies[0]));
    if (it.barrier !== undefined)
      assert.deepEqual(gateway.barriers.map(countOf), it.barrier ? [countOf(copies[0]!) + 1n] : []);
  });
}

test("a destination that no ledger takes is refused unsigned", async (context) => {
  const client = await new StandIn().client(context);
  for (const to of ["Zürich", " ", "x".repeat(161)]) {
    const action = { type: "redeem", asset: 0, amount: "1", to, fee_max: "0" } as const;
    await assert.rejects(client.execute(1, action), /printable/);
    await assert.rejects(client.draft(1, action, "1h"), /printable/);
  }
});

/** The client against a gateway that fails or lies. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, FalseAnswer, OutcomeUnknown, SecretKey, orders } from "../src/index.js";
import { sleep } from "../src/time.js";
import { eventually } from "./cluster.js";
import { StandIn, countOf } from "./stand-in.js";

const ORDER = orders.limit(0, "buy", "1", "100");
const EXIT = orders.limit(0, "sell", "1", "100", { reduce_only: true });

test("commands are pipelined, and resent in order after a broken socket", async (context) => {
  const gateway = new StandIn();
  gateway.answer = (copy) => (copy < 49 ? undefined : copy === 49 ? "lost" : "signed cancelled");
  const client = await gateway.client(context);
  const sent = Array.from({ length: 50 }, (_, id) => orders.cancel(id));
  await Promise.all(sent.map((it) => client.order(it)));
  const heard = gateway.commands.flatMap(({ action }) =>
    action.type === "trade" ? action.instructions : [],
  );
  assert.deepEqual(heard, [...sent, ...sent]);
});

test("a shed command is not resent behind the cancel that overtook it", async (context) => {
  const gateway = new StandIn();
  gateway.answer = (copy) => (copy ? "cancelled" : undefined);
  const client = await gateway.client(context, { trustsGateway: true });
  const exit = client.order(EXIT);
  await client.order(orders.cancelAll());
  const body = { error: { code: "overloaded" }, retry: "resend" };
  gateway.socket!.send(JSON.stringify({ type: "result", id: 1, status: 429, body }));
  await assert.rejects(exit, { code: "overloaded", retryable: true });
  assert.equal(gateway.commands.length, 2);
});

test("a gateway that lets a cancel pass an order is left", async (context) => {
  const [first, second] = [new StandIn(), new StandIn()];
  first.answer = () => "barred";
  const client = await first.client(context, { trustsGateway: true }, [
    await second.start(context),
  ]);
  await assert.rejects(client.order(ORDER), { code: "overloaded" });
  await client.order(ORDER);
  assert.deepEqual([first.commands.length, second.commands.length], [1, 1]);
});

test("a gateway is kept when its leader signs that it shed an order", async (context) => {
  const [first, second] = [new StandIn(), new StandIn()];
  first.answer = () => "signed revoked";
  const client = await first.client(context, {}, [await second.start(context)]);
  for (let count = 0; count < 2; count++)
    await assert.rejects(client.order(ORDER), { code: "overloaded" });
  assert.deepEqual([first.commands.length, second.commands.length], [2, 0]);
});

test("a call that cannot be signed holds up no later one", async (context) => {
  const client = await new StandIn().client(context);
  const calls = [[ORDER], [orders.market(0, "buy", "x")], Array(101).fill(ORDER), [], [ORDER]];
  const results = await Promise.allSettled(calls.map((it: (typeof ORDER)[]) => client.trade(it)));
  assert.deepEqual(
    results.map((it) => it.status === "fulfilled"),
    [true, false, false, false, true],
  );
});

test("an answer that does not fit its command settles nothing", async (context) => {
  const client = await new StandIn().client(context, { patience: "0s" });
  await assert.rejects(client.trade([ORDER, ORDER]), OutcomeUnknown);
});

test("closing the client leaves a command in flight unknown", async (context) => {
  const gateway = new StandIn();
  const client = await gateway.client(context);
  gateway.answer = () => void client.close();
  await assert.rejects(client.order(ORDER), OutcomeUnknown);
});

test("only an order that may add to a position has the short deadline", async (context) => {
  const gateway = new StandIn();
  const client = await gateway.client(context);
  await Promise.all([client.order(ORDER), client.order(EXIT)]);
  const [order, exit] = gateway.commands;
  assert.equal(Math.round((exit!.deadline - order!.deadline) / 1e6), 10 - 3);
});

test("a clock that is ahead is believed only under a replica's signature", async (context) => {
  const gateway = new StandIn();
  gateway.aheadSeconds = 3_600;
  const client = await gateway.client(context);
  await assert.rejects(client.order(ORDER), FalseAnswer);
  assert.equal(gateway.commands.length, 0);
  gateway.signedStamp = Date.now() * 1e3 + 3_600e6;
  assert.equal((await client.order(ORDER)).type, "placed");
  assert.match(gateway.commands[0]!.request, /^.{16}7465726d00000001$/, "it names term 1");
});

test("no id is signed for another name than was meant", async (context) => {
  const gateway = new StandIn();
  await assert.rejects(gateway.client(context, { fingerprint: "0".repeat(64) }), FalseAnswer);
  gateway.markets = [{ id: 1, name: "LEAD" }];
  const client = await gateway.client(context);
  await assert.rejects(client.listings(), FalseAnswer);
  assert.throws(() => client.market("LEAD"), /no market "LEAD"/);
  await assert.rejects(
    client.order(orders.market(client.market("gold"), "buy", "1")),
    /no longer GOLD/,
  );
  assert.deepEqual(gateway.commands, []);
});

test("the listings are read again only in a new term", async (context) => {
  const gateway = new StandIn();
  gateway.markets = [{ id: 1, name: "GOLD" }];
  const client = await gateway.client(context);
  const orderIn = async (term: number) => {
    gateway.term = term;
    await sleep(1_100);
    return client.order(orders.limit(1, "buy", "1", "100"));
  };
  await orderIn(1);
  await orderIn(1);
  assert.equal(gateway.listingsRead, 1);
  gateway.markets = [{ id: 1, name: "LEAD" }];
  // Two restores of one backup can have terms this close.
  await assert.rejects(orderIn(2), /no longer GOLD/);
});

test("a market that is listed after the listings were read can be traded", async (context) => {
  const gateway = new StandIn();
  gateway.markets = [{ id: 1, name: "GOLD" }];
  const client = await gateway.client(context);
  await client.order(orders.limit(1, "buy", "1", "100"));
  gateway.markets.push({ id: 2, name: "LEAD" });
  await client.listings();
  assert.equal((await client.order(orders.limit(2, "buy", "1", "100"))).type, "placed");
});

test("a gateway with an old file is no false answer while another restarts", async (context) => {
  const [old, restarting] = [new StandIn(), new StandIn()];
  let asked = 0;
  old.file = (whole) => ({ ...whole, later: {} });
  restarting.file = (whole) => (++asked > 2 ? whole : null);
  const client = await old.client(context, {}, [await restarting.start(context)]);
  assert.equal(client.market("GOLD"), 1);
});

test("no listing and no added ledger outdates a fingerprint", async (context) => {
  const gateway = new StandIn();
  gateway.file = (whole) => ({
    ...whole,
    ledger: [...whole.ledger, { ...whole.ledger[0]!, name: "added" }],
    added_links: [whole.ledger[0]!.link_keys],
    later: {
      market: Array.from({ length: 200 }, (_, n) => ({ id: n + 1, name: n ? `M${n}` : "GOLD" })),
      asset: [{ id: 0, name: "IRON", ledger: 1 }],
    },
  });
  const { deployment } = await gateway.client(context);
  assert.deepEqual(deployment.later, { market: [{ id: 1, name: "GOLD" }], asset: [] });
  assert.equal(deployment.ledger.length, 1);
});

test("a fingerprint may be newer than the gateway's file", async (context) => {
  const gateway = new StandIn();
  gateway.file = (whole) => ({ ...whole, later: {} });
  gateway.markets = ["BTC", "GOLD", "LEAD"].map((name, id) => ({ id, name }));
  assert.equal((await gateway.client(context)).market("GOLD"), 1);
});

test("a wall clock that is set ahead makes no deadline later", async (context) => {
  const [gateway, wallClock] = [new StandIn(), Date.now];
  const client = await gateway.client(context);
  await client.order(EXIT);
  context.mock.method(Date, "now", () => wallClock() + 4_000);
  gateway.aheadSeconds = -4;
  await client.order(EXIT);
  assert.ok(gateway.commands[1]!.deadline <= (wallClock() + 10_001) * 1e3);
});

test("a client must say whom it trusts", async (context) => {
  delete process.env.TIDEWATER_TRUSTS_GATEWAY;
  await assert.rejects(Client.connect("http://127.0.0.1:1"), /fingerprint/);
  await assert.rejects(new StandIn().client(context, { fingerprint: undefined }), /fingerprint/);
  await assert.rejects(
    Client.connect([], { key: await SecretKey.generate(), trustsGateway: true }),
    /at least one/,
  );
});

test("a feed that misses an update resumes from its last mark", async (context) => {
  const [gateway, blocks] = [new StandIn(), Array<number>()];
  (await gateway.client(context)).subscribe(
    { type: "prices" },
    {
      snapshot: (_, at) => blocks.push(at.number),
      update: (_, at) => blocks.push(at.number),
      error: (error) => assert.match(error.message, /missing/),
    },
  );
  const send = (message: object) => gateway.socket!.send(JSON.stringify(message));
  await eventually(() => gateway.requests.some((it) => it.type === "mark"));
  send({ type: "snapshot", id: 1, sequence: 0, at: { number: 5, stamp: 50 } });
  send({ type: "mark", ledger: 0, block: 7, stamp: 70 });
  send({ type: "update", id: 1, sequence: 2, at: { number: 9, stamp: 90 } });
  const again = await eventually(() => gateway.requests.filter((it) => it.type === "subscribe")[1]);
  assert.deepEqual([blocks, again.resume], [[5], { sequence: 0, block: 7, stamp: 70 }]);
});

test("request ids count trades in the order of their calls", async (context) => {
  const gateway = new StandIn();
  const client = await gateway.client(context);
  await Promise.all([ORDER, orders.cancelAll(), EXIT].map((it) => client.order(it)));
  const numbers = gateway.commands.map(countOf);
  assert.deepEqual(
    numbers.map((it) => it - numbers[0]!),
    [0n, 1n, 2n],
  );
});

test("a barrier waits until the orders before the shed one are answered", async (context) => {
  const gateway = new StandIn();
  gateway.answer = (copy) => (copy ? "overloaded" : undefined);
  gateway.revoked = { by: "replica", names: "it" };
  const client = await gateway.client(context);
  const calls = Promise.allSettled([ORDER, ORDER].map((it) => client.order(it)));
  await eventually(() => gateway.commands.length === 2);
  await sleep(100);
  assert.equal(gateway.barriers.length, 0);
  const body = { error: { code: "overloaded" }, retry: "resend" };
  gateway.socket!.send(JSON.stringify({ type: "result", id: 1, status: 429, body }));
  await calls;
  const [first, , ...barriers] = [...gateway.commands, ...gateway.barriers].map(countOf);
  assert.deepEqual(barriers, [first! + 2n]);
});

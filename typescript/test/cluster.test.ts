/** The client against a real cluster. */

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { SCHEMA_FILE, schemaOf } from "../scripts/schema.js";
import {
  type Refused,
  SecretKey,
  type Signed,
  orders,
  type Whereabouts,
  microseconds,
} from "../src/index.js";
import { holders } from "../src/mandates.js";
import { Cluster, eventually, onceReported } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

async function restingBid(): Promise<string> {
  const { markets } = await (await cluster.client()).listings();
  return (Number(markets[0]!.mark) * 0.97).toFixed(0);
}

test("the generated types are current", async () => {
  const isCurrent = (await schemaOf(cluster.url)) === (await readFile(SCHEMA_FILE, "utf8"));
  assert.ok(isCurrent, "the API has changed; run `npm run generate` in typescript/");
});

test("a trader locks, trades, amends, closes and releases", async () => {
  const { client, lien } = await cluster.trader();
  const [btc, price] = [client.market("btc"), await restingBid()];
  const buy = orders.market(btc, "buy", "0.01");
  await client.order(buy);
  assert.equal((await client.preview([buy])).before.positions[0]?.size, "0.01");

  const bid = await client.order(orders.limit(btc, "buy", "0.01", price));
  assert.ok(bid.type === "placed");
  await client.order(orders.modify(bid.order, { total: "0.02" }));
  assert.ok((await client.book(btc)).bids.some((it) => it.price === price && it.size === "0.02"));
  await client.order(orders.cancel(bid.order));
  await assert.rejects(client.order(orders.limit(btc, "buy", "50", price)), {
    code: "margin_short",
  });

  await client.order(orders.market(btc, "sell", "0.01", { reduce_only: true }));
  await onceReported(() => client.execute(0, { type: "release", lien }));
  await eventually(async () => !(await client.collateral()).liens.length);
});

test("a group is protected, armed and cancelled apart from a trailing stop", async () => {
  const [{ client }, price] = [await cluster.trader(), await restingBid()];
  const protection = { window: "1s", gross_max: "5000", net_max: null, freeze: "2s" };
  await client.trade([orders.protectGroup(0, protection), orders.groupSwitch(0, "1h")]);
  await client.order(orders.limit(0, "buy", "0.01", price, { group: 0 }));
  await client.order(orders.market(0, "sell", "0.01", { trail: "0.5" }));
  assert.deepEqual(await client.order(orders.cancelGroup(0)), { type: "cancelled", orders: 1 });
  const { groups, order_options } = await client.account();
  assert.deepEqual(
    groups?.map((it) => [it.protection, !!it.cancel_at]),
    [[protection, true]],
  );
  assert.deepEqual(
    order_options?.map((it) => it.options.trail),
    ["0.5"],
  );
});

test("one key is an agent and a keeper, and can move nothing out", async () => {
  const [owner, key] = [await cluster.trader(), await SecretKey.generate()];
  const { id: asset, ledger } = owner.client.asset("SALT");
  const client = await cluster.client({ key, account: owner.key.publicKey });
  await assert.rejects(client.order(orders.market(0, "buy", "0.01")), { code: "not_allowed" });

  const terms = { key: key.publicKey, life: "1h", lien_life_max: "7d", budget: "5" };
  await owner.client.execute(0, { type: "approve_agent", agent: key.publicKey, life: "1h" });
  await owner.client.execute(ledger, { type: "approve_keeper", asset, terms });
  await client.deadMansSwitch("1m");
  assert.ok((await client.account()).cancel_at);
  const toppedUp = await client.topUp(owner.lien, "5");
  assert.equal(toppedUp.locked, "10005");
  assert.ok((await client.extend(owner.lien, "2d")).expiry > toppedUp.expiry);
  await assert.rejects(client.execute(0, { type: "release", lien: owner.lien }), /only the owner/);
});

test("a chosen leverage limits orders", async () => {
  const { client } = await cluster.trader();
  await client.prefer({ type: "initial_margin", market: 0, rate: "1" });
  assert.deepEqual((await client.account()).preferences?.initial_margins, [
    { market: 0, rate: "1" },
  ]);
  await assert.rejects(client.order(orders.market(0, "buy", "200")), { code: "margin_short" });
});

test("a saved command runs once, however often it is sent", async () => {
  const { client } = await cluster.trader();
  const { id: asset, ledger } = client.asset("SALT");
  const saved = JSON.stringify(
    await client.sign(ledger, { type: "lock", asset, amount: "100", life: "24h" }),
  );
  const resend = () => client.resend(JSON.parse(saved) as Signed);
  assert.deepEqual(await resend(), await resend());
  assert.equal((await client.collateral()).liens.length, 2);
});

test("no cancel overtakes its order, and the feed has no gap, when a gateway is killed", async () => {
  const [{ key }, price] = [await cluster.trader(), await restingBid()];
  const doomed = await cluster.gateway();
  const client = await cluster.client({ key }, [doomed.url, cluster.url]);
  const changes: string[] = [];
  client.subscribe(
    { type: "account", account: key.publicKey },
    {
      snapshot: () => changes.push("snapshot"),
      update(events) {
        doomed.process.kill("SIGKILL");
        for (const it of events)
          if (it.type === "order") changes.push(`${it.change} ${it.order.id}`);
      },
      error: (error) => assert.equal(error.name, "Unreachable"),
    },
  );
  await eventually(() => changes.length);
  const expected = ["snapshot"];
  const placeAndCancel = async (id: number) => {
    const client_id = id.toString(16).padStart(32, "0");
    const instructions = [
      orders.limit(0, "buy", "0.001", price, { client_id }),
      orders.cancel({ client_id }),
    ];
    const [placed] = (await Promise.all(instructions.map((it) => client.trade([it])))).flat();
    assert.ok(placed?.type === "placed", JSON.stringify(placed));
    return [`opened ${placed.order}`, `cancelled ${placed.order}`];
  };
  for (let round = 0; round < 2; round++) {
    const burst = await Promise.all(Array.from({ length: 50 }, (_, id) => placeAndCancel(id)));
    expected.push(...burst.flat());
  }
  assert.deepEqual((await client.account()).orders, []);
  await eventually(() => changes.length >= expected.length);
  assert.deepEqual(changes, expected);
});

test("a refused read or feed says why", async () => {
  const client = await cluster.client();
  await assert.rejects(client.book(999), { code: "unknown_market" });
  const refusal = await new Promise((error) =>
    client.subscribe({ type: "book", market: 999 }, { snapshot: error, error }),
  );
  assert.equal((refusal as Refused).code, "unknown_market");
  const depthOf = (levels: number) =>
    new Promise((error) =>
      client.subscribe({ type: "depth", market: 0, levels }, { snapshot: error, error }),
    );
  assert.match(((await depthOf(7)) as Refused).message, /levels must be one of/);
  assert.equal(((await depthOf(5)) as { type: string }).type, "book");
});

test("a ledger has an error if any of its reads is withheld", async (context) => {
  const [{ client }, honest] = [await cluster.trader(), fetch];
  let withheld = "";
  context.mock.method(
    globalThis,
    "fetch",
    async (url: string, request: { body: string | null }) => {
      const isQueue = request.body?.includes("unacknowledged");
      const refusal = Response.json({ error: { code: "malformed" }, retry: "no" }, { status: 400 });
      return isQueue && url.endsWith(withheld) ? refusal : honest(url, request);
    },
  );
  for (const ledger of [0, 1]) {
    withheld = `/ledgers/${ledger}/read`;
    assert.ok((await client.collateral()).ledgers[ledger]!.error);
  }
});

test("the collateral is what an honest gateway computes", async () => {
  const { key, client, lien } = await cluster.trader();
  await client.lock("SALT", "50", "2h");
  await client.topUp(lien, "200", "48h");
  const settled = (it: Whereabouts) => it.liens.every((lien) => lien.in_flight?.locking === "0");
  const ours = await eventually(() => client.collateral().then((it) => (settled(it) ? it : null)));
  const theirs = await (await cluster.client({ key, trustsGateway: true })).collateral();
  const spans = ["time_left", "time_to_end", "renew_within"] as const;
  const steady = (it: Whereabouts): unknown =>
    JSON.parse(JSON.stringify(it), (name, value: unknown) =>
      ["at", "credit", "margin", ...spans].includes(name) ? !!value : value,
    );
  assert.deepEqual(steady(ours), steady(theirs));
  for (const name of spans) {
    const [one, other] = [ours, theirs].map((it) => Number(microseconds(it.liens[0]![name]!)));
    assert.ok(Math.abs(one! - other!) < 30e6, name);
  }
});

test("real mandates name a new replica, and the old file still serves", async () => {
  const { client } = await cluster.trader();
  await cluster.shell(`keys=tidewater-data/keys/operator-saltmarsh
    tidewater init replica --keys new-keys --host 127.0.0.1 --port 1 --out new.card
    tidewater operator propose --ledger saltmarsh --key $keys-0.key --out seat replace-replica 4 new.card
    for it in 1 2; do tidewater operator sign seat --key $keys-$it.key; done
    tidewater operator submit seat`);
  const { value: mandates } = await client.query(1, { type: "mandates" });
  const { id: deployment, ledger } = client.deployment;
  const named = await holders(mandates, { deployment, ledger: 1 }, ledger[1]!.operators);
  assert.deepEqual(
    named.map(([seat]) => seat),
    [4],
  );
  assert.equal((await (await cluster.client()).query(1, { type: "supply" })).value.length, 1);
});

test("the package installs from a Git address, and the example runs as the docs show it", async () => {
  const root = join(import.meta.dirname, "../..");
  const read = (name: string) => readFile(join(root, name), "utf8");
  const [own, atRoot] = (await Promise.all(["typescript/package.json", "package.json"].map(read)))
    .map((it) => JSON.parse(it) as Record<string, unknown>)
    .map(({ name, version, engines, dependencies }) => ({ name, version, engines, dependencies }));
  assert.deepEqual(atRoot, own);

  const [, example] = /```js\n(.*?)```/s.exec(await read("docs/clients.md"))!;
  await writeFile(join(cluster.folder, "example.mjs"), example!);
  const { file } = await cluster.trader();
  // A repository of the files as they are now, which may not have been committed.
  const printed = await cluster.shell(`mkdir source && cd source && git init --quiet
    (cd "${root}" && tar -c package.json typescript/src typescript/*.json) | tar -x
    git add . && git -c user.name=test -c user.email=test@example.com commit --quiet -m source
    cd .. && echo {} >package.json && cp "${file}" trader.key
    npm install --silent --no-audit --no-fund "git+file://$PWD/source"
    node example.mjs ${cluster.url} "$(tidewater init fingerprint)"`);
  assert.match(printed, /size: '0.01'/);
});

/** Sub-accounts, against a real cluster. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { orders, subAccountKey } from "../src/index.js";
import { Cluster, eventually, onceReported } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

test("keys are those of the signing vectors", () => {
  const parent = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
  assert.equal(subAccountKey(parent, 1), `${parent.slice(0, 40)}7375626163630001ffff0000`);
  assert.equal(subAccountKey(parent, 0, 2), `${parent.slice(0, 40)}737562616363000000020007`);
  assert.throws(() => subAccountKey(parent, 65_536), RangeError);
});

test("a parent moves collateral to an isolated sub-account, and trades for it", async () => {
  const { client: parent, key, lien } = await cluster.trader();
  const btc = parent.market("btc");
  const account = subAccountKey(key.publicKey, 0, btc);
  const sub = await cluster.client({ key, account });
  await parent.moveCollateral(lien, account, { amount: "2000", life: "1d" });
  await eventually(async () => (await sub.account()).claims[0]?.amount === "2000");
  const own = await sub.lock("SALT", "5", "1d");
  assert.equal(own.owner, account);
  assert.deepEqual(await parent.subAccounts(), [account]);

  await sub.order(orders.market(btc, "buy", "0.01"));
  assert.equal((await sub.account()).positions[0]?.size, "0.01");
  assert.deepEqual((await parent.account()).positions, []);
  await assert.rejects(sub.transferCash(key.publicKey, "5"), { code: "cash_short" });
  await eventually(async () => (await sub.account()).claims.length === 2);
  const done = await onceReported(() => sub.execute(0, { type: "release", lien: own.id }));
  assert.equal(done.type, "dropped");
});

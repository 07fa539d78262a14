/** Deposits and redemptions through a gate of three signers, against a real cluster. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type GateItem, type GateReport, SecretKey } from "../src/index.js";
import { Cluster, eventually } from "./cluster.js";

const HOME = 1;
const cluster = await Cluster.start();
after(() => cluster.stop());

test("two of three signers credit a deposit once, and report its redemption as paid", async () => {
  const keys = await Promise.all([0, 1, 2, 3].map(() => SecretKey.generate()));
  const [owner, first, second] = await Promise.all(keys.map((key) => cluster.client({ key })));
  const [account, ...signers] = keys.map((it) => it.publicKey);
  assert.equal(await owner!.gate(HOME), null);
  await cluster.shell(`keys=tidewater-data/keys/operator-saltmarsh
    tidewater operator propose --ledger saltmarsh --key $keys-0.key --out gate gate \\
      --signers ${signers.join()} --allowance SALT=1000000000 --fee SALT=1 --fees-to ${signers[0]}
    for it in 1 2; do tidewater operator sign gate --key $keys-$it.key; done
    tidewater operator submit gate`);
  const report = async (items: GateItem[]): Promise<GateReport> => {
    const { restore, cursor } = (await first!.gate(HOME))!.progress;
    const span = { restore, after: cursor, upto: cursor + items.length };
    return { ...span, mark: "", at_end: true, items, reserves: [] };
  };

  const deposit = { type: "deposit", asset: 0, amount: "100", reference: "für dich" } as const;
  const deposits = await report([account!, "nobody"].map((to) => ({ ...deposit, to })));
  assert.equal((await first!.attest(HOME, deposits)).applied, false);
  assert.equal((await second!.attest(HOME, deposits)).applied, true);
  await assert.rejects(first!.attest(HOME, deposits), { code: "cursor_moved" });
  assert.equal((await owner!.gateBacklog(HOME)).parked[0]?.cause, "no_account");

  await assert.rejects(owner!.redeem("SALT", "40", "a bank", "0"), { code: "invalid" });
  const { id, fee } = await owner!.redeem("SALT", "40", "a bank");
  const slot = await eventually(async () => (await first!.gate(HOME))!.slots[0]);
  assert.ok(slot.purpose.type === "pay" && slot.purpose.redemption.id === id && fee === "1");
  await first!.endorse(HOME, slot, "c0ffee");
  assert.equal((await owner!.gate(HOME))!.slots[0]!.endorsements[0]?.signature, "c0ffee");

  const { redemption } = slot.purpose;
  const paid = await report([
    { type: "used", slot: 0, redemption, succeeded: true, reference: "" },
  ]);
  for (const signer of [first!, second!]) await signer.attest(HOME, paid);
  const { credited, burned, unpaid } = (await owner!.gate(HOME))!.books[0]!;
  assert.deepEqual([credited, burned, unpaid], ["100", "40", "0"]);
  await assert.rejects(owner!.cover("SALT", "1"), /only 0 short/);
});

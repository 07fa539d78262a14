import assert from "node:assert/strict";
import { test } from "node:test";
import {
  type Action,
  type Command,
  SecretKey,
  addressOf,
  decimal,
  microseconds,
  millionths,
  orders,
  publicKey,
  signingBytes,
} from "../src/index.js";
import { toHex } from "../src/values.js";
import { readDoc } from "./stand-in.js";

const { vectors } = readDoc("signing-vectors.json") as {
  vectors: { name: string; seed: string; command: Command; bytes: string; signature: string }[];
};

test("every signing vector passes", async () => {
  assert.ok(vectors.length > 0);
  for (const { name, seed, command, bytes, signature } of vectors) {
    const key = await SecretKey.fromSeed(seed);
    assert.equal(key.publicKey, command.signer, name);
    assert.equal(toHex(signingBytes(command)), bytes, name);
    assert.equal((await key.sign(command)).signature, signature, name);
  }
});

test("a value is refused, and never rounded, wrapped or left out", () => {
  const trade = (it: object) => ({ type: "trade", instructions: [it] });
  const lock = { type: "lock", asset: 0, amount: "1", life: "1h" };
  const cases: [object, RegExp][] = [
    [{ ...lock, amount: "0.0000001" }, /at most six decimals/],
    [{ ...lock, amount: 0.1 }, /decimal string/],
    [{ ...lock, amount: "-1" }, /out of range/],
    [{ ...lock, asset: 65_536 }, /out of range/],
    [{ ...lock, life: "1.5h" }, /not a duration/],
    [{ type: "extend", lien: "42", life: "1h" }, /not a lien id/],
    [{ type: "operate" }, /not one of/],
    [trade(orders.cancel(2 ** 53)), /not a whole number/],
    [trade(orders.market(0, "long" as "buy", "1")), /not buy or sell/],
    [trade(orders.market(0, "buy", "1", { reduceOnly: true } as object)), /no field "reduceOnly"/],
  ];
  for (const [action, message] of cases) {
    assert.throws(
      () => signingBytes({ ...vectors[0]!.command, action: action as Action }),
      message,
    );
  }
});

test("decimals and durations read as the gateway writes them", () => {
  for (const text of ["0", "100", "-0.5", "0.000001", "18446744073709.551615"]) {
    assert.equal(decimal(millionths(text)), text);
  }
  assert.equal(microseconds("1month 2days 3h 4m 5s 6ms 7us"), 2_813_861_006_007n);
});

test("a key file may have a byte order mark and a line end, and no key can be exported", async () => {
  const { seed, command } = vectors[0]!;
  const key = await SecretKey.fromSeed(`\ufeff${seed.toUpperCase()}\r\n`);
  assert.equal(key.publicKey, command.signer);
  for (const { handle } of [key, await SecretKey.generate()]) {
    await assert.rejects(crypto.subtle.exportKey("pkcs8", handle));
  }
  await assert.rejects(SecretKey.fromSeed(`${seed}0`), {
    message: "a secret key is 64 hex digits",
  });
});

test("a mistyped address is refused", async () => {
  const { signer } = vectors[0]!.command;
  const address = await addressOf(signer);
  assert.equal(await publicKey(` ${address.toUpperCase()}\n`), signer);
  await assert.rejects(publicKey(address.replace("d7", "7d")), /checksum/);
});

test("a stop may slip as far as a liquidation", () => {
  const slippageOf = (extras: Parameters<typeof orders.market>[3]) => {
    const instruction = orders.market(0, "sell", "1", extras) as { order: { kind: object } };
    return "slippage" in instruction.order.kind && instruction.order.kind.slippage;
  };
  const [stop, profit] = (["stop", "take_profit"] as const).map((type) => ({
    trigger: { type, mark: "9" },
  }));
  assert.deepEqual(
    [{}, profit, stop, { trail: "0.02" }, { ...stop, slippage: "0" }].map(slippageOf),
    ["0.01", "0.01", "1", "1", "0"],
  );
  assert.equal(orders.bracket({ stop_loss: "9" }).slippage, "1");
});

/** Keys whose secrets the client never sees, against a real cluster. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { OutsideSigner, SecretKey } from "../src/index.js";
import { sleep } from "../src/time.js";
import type { Bytes } from "../src/values.js";
import { Cluster } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

const by = (key: SecretKey) => (message: Bytes) =>
  crypto.subtle.sign("Ed25519", key.handle, message);

test("commands run in the order of their calls, whichever is signed first", async () => {
  const [{ key }, delays] = [await cluster.trader(), [500, 400, 300, 200, 100, 0]];
  const slow = (message: Bytes) => sleep(delays.shift()!).then(() => by(key)(message));
  const client = await cluster.client({ key: new OutsideSigner(key.publicKey, slow) });
  const liens = await Promise.all([...delays].map(() => client.lock("SALT", "10", "24h")));
  const serials = liens.map((it) => Number(it.id.split("-")[1]));
  assert.deepEqual(
    serials,
    [...serials].sort((a, b) => a - b),
  );
  assert.deepEqual(delays, []);
});

test("a signer that fails, hangs or signs wrongly sends nothing", async () => {
  const [{ key, client: owner }, other] = [await cluster.trader(), await SecretKey.generate()];
  let wasAborted = false;
  const hang = (_: Bytes, signal: AbortSignal) =>
    new Promise<never>(() => (signal.onabort = () => (wasAborted = true)));
  for (const [sign, message] of [
    [() => Promise.reject(new Error("wrong PIN")), /wrong PIN/],
    [hang, /did not answer/],
    [by(other), /not a signature/],
    [() => Promise.resolve(new Uint8Array(3)), /not a signature/],
  ] as const) {
    const signer = new OutsideSigner(key.publicKey, sign);
    const client = await cluster.client({ key: signer, deadline: "4s" });
    await assert.rejects(client.lock("SALT", "10", "24h"), { name: "SignerFailed", message });
  }
  const { value } = await owner.query(1, { type: "holdings", owner: key.publicKey });
  assert.deepEqual([value.liens.length, wasAborted], [1, true]);
});

/** Keys whose secrets the client never sees, against a real cluster. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import {
  type Command,
  type KnownNames,
  OutsideSigner,
  SecretKey,
  describe,
  signingBytes,
} from "../src/index.js";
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

test("the published vectors have the published words", async () => {
  const text = await readFile(new URL("../../docs/signing-vectors.json", import.meta.url), "utf8");
  const { names, vectors } = JSON.parse(text) as {
    names: KnownNames;
    vectors: { command: Command; words?: string }[];
  };
  for (const { command, words } of vectors) {
    if (!words) await assert.rejects(describe(command), /can be saved/);
    else
      for (const given of [command, signingBytes(command)])
        assert.equal(await describe(given, names), words);
  }
});

for (const trustsGateway of [false, true]) {
  test(`a saved command is signed elsewhere and runs once (trusted: ${trustsGateway})`, async () => {
    const key = await SecretKey.generate();
    const clerk = await cluster.client({ account: key.publicKey, trustsGateway });
    const lock = { type: "lock", asset: 0, amount: "30", life: "24h" } as const;
    const command = JSON.parse(JSON.stringify(await clerk.draft(1, lock))) as Command;
    const signed = await key.sign(command);
    // A stranger has no slot, and that is no refusal.
    await assert.rejects(clerk.resend(signed), { name: "OutcomeUnknown", isForgotten: false });
    await cluster.run("faucet", "SALT", "100", "--to", key.publicKey);
    assert.deepEqual(await clerk.resend(signed), await clerk.resend(signed));
    const outdated = await key.sign({ ...command, request: `${command.request.slice(0, -1)}1` });
    await assert.rejects(clerk.resend(outdated), { name: "OutcomeUnknown", isForgotten: true });
    const { value } = await clerk.query(1, { type: "holdings", owner: key.publicKey });
    assert.equal(value.liens.length, 1);
    await assert.rejects(clerk.draft(1, lock, "25h"), { code: "invalid" });
  });
}

/** Which signatures count, shown with a stand-in that holds every replica's key. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { type Question, readBytes, resultBytes, signerOf } from "../src/answers.js";
import { basisBytes, mandateBytes } from "../src/encoding.js";
import { FalseAnswer, type SecretKey } from "../src/index.js";
import type * as api from "../src/index.js";
import { sha256 } from "../src/keys.js";
import { toHex } from "../src/values.js";
import {
  DEPLOYMENT,
  OPERATORS,
  REPLICAS,
  StandIn,
  newKeys,
  readDoc,
  seats,
  signatureOf,
} from "./stand-in.js";

const [NEW, SUCCESSORS] = [await newKeys(), await newKeys()];
const ONE_REPLACED = seats([NEW[0]!, ...REPLICAS.slice(1)], [1]);
const ALL_REPLACED = seats(NEW, [1, 1, 1, 1, 1]);

async function reader(context: TestContext, service: Partial<StandIn["service"]> = {}) {
  const gateway = new StandIn();
  Object.assign(gateway.service, service);
  const client = await gateway.client(context, { patience: "0s" });
  return { gateway, read: () => client.account() };
}

async function mandate(
  operation: api.Operation,
  by: SecretKey[],
  on = OPERATORS,
  ledger = 0,
): Promise<api.Signed> {
  const basis = await sha256(basisBytes(on.map((it) => it.publicKey)));
  const command: api.Command = {
    deployment: DEPLOYMENT.id,
    ledger,
    signer: by[0]!.publicKey,
    request: "0".repeat(32),
    deadline: 1,
    action: { type: "propose", operation, basis },
  };
  const sign = async (it: SecretKey) => ({
    key: it.publicKey,
    signature: await signatureOf(it, mandateBytes(command)),
  });
  const [first, ...cosignatures] = await Promise.all(by.map(sign));
  return { command, signature: first!.signature, cosignatures };
}

function replacements(by: SecretKey[], ledger = 0): Promise<api.Signed>[] {
  return ALL_REPLACED.map((it, replica) =>
    mandate({ type: "replace_replica", replica, with: it }, by, OPERATORS, ledger),
  );
}

test("the signed bytes are those of the vectors", async () => {
  type Vector = { answer: api.SignedAnswer; bytes: string; request: Question; digest: string };
  const { deployment, ledger, reads, results } = readDoc("answer-vectors.json") as {
    deployment: string;
    ledger: number;
    reads: Vector[];
    results: Vector[];
  };
  for (const it of [...reads, ...results]) {
    const bytes = await (it.digest
      ? resultBytes({ deployment, ledger }, it.digest, it.answer)
      : readBytes({ deployment, ledger }, it.request, it.answer));
    assert.deepEqual(
      [toHex(bytes), await signerOf(bytes, it.answer)],
      [it.bytes, it.answer.replica],
    );
  }
});

test("a false read is not believed", async (context) => {
  const { gateway, read } = await reader(context);
  await read();
  for (const lie of [
    { nonce: "0".repeat(32) },
    { consistency: "committed" as const },
    { query: "{}" },
  ]) {
    gateway.tamper = (asked) => ({ ...asked, ...lie });
    await assert.rejects(read(), FalseAnswer);
  }
});

test("a read in the wrong shape is false, and leaves no rejection to end Node", async (context) => {
  const { gateway, read } = await reader(context);
  const parts = [undefined, null, 1, "x", ["x"]];
  for (const [text, path] of parts.flatMap((text) => parts.map((path) => [text, path]))) {
    gateway.reshape = (answer) => ({ ...answer, text, path });
    await assert.rejects(read(), FalseAnswer);
  }
});

test("a read that one gateway has spoilt comes from the next", async (context) => {
  const liar = new StandIn();
  liar.tamper = (asked) => ({ ...asked, query: "{}" });
  const client = await liar.client(context, {}, [await new StandIn().start(context)]);
  assert.deepEqual(await client.account(), {});
});

test("fewer than three replicas vouch for nobody", async (context) => {
  const two = REPLICAS.slice(0, 2);
  for (const voters of [NEW, two, [...two, ...two], [...two, NEW[0]!]]) {
    const { read } = await reader(context, { reader: NEW[0], voters, listed: ONE_REPLACED });
    await assert.rejects(read(), /no three/);
  }
});

test("a successor is believed, and then the replica that it replaced is not", async (context) => {
  const { gateway, read } = await reader(context);
  await read();
  Object.assign(gateway.service, { reader: NEW[0], listed: ONE_REPLACED });
  await read();
  // Replicas that have not heard of the change do not bring it back.
  for (const listed of [ONE_REPLACED, seats(REPLICAS)]) {
    Object.assign(gateway.service, { reader: REPLICAS[0], listed });
    await assert.rejects(read(), /not in service/);
  }
});

test("a replacement that never ran is forgotten after the inquiry that showed it", async (context) => {
  const mandates = [await replacements(OPERATORS.slice(0, 3))[0]!];
  const { gateway, read } = await reader(context, { mandates });
  await assert.rejects(read(), /not in service/);
  gateway.service.mandates = [];
  await read();
});

test("a replaced replica is believed for five minutes at most", async (context) => {
  const [{ gateway, read }, wallClock] = [await reader(context), Date.now];
  await read();
  gateway.service.listed = ONE_REPLACED;
  context.mock.method(Date, "now", () => wallClock() + 301_000);
  await assert.rejects(read(), /not in service/);
});

test("once every replica is new, only the operators can say so", async (context) => {
  const [three, successors] = [OPERATORS.slice(0, 3), SUCCESSORS.slice(2)];
  const handover = {
    type: "set_operators" as const,
    operators: SUCCESSORS.map((it) => it.publicKey),
  };
  const cases: [Promise<api.Signed>[], boolean][] = [
    [replacements(three), true],
    [[mandate(handover, three), ...replacements(successors)], true],
    [[], false],
    [replacements([...three.slice(1), ...three.slice(1)]), false],
    [replacements(successors), false],
    [replacements(three, 1), false],
    [[mandate(handover, three), ...replacements(three)], false],
    [[mandate(handover, three, SUCCESSORS), ...replacements(successors)], false],
  ];
  for (const [given, isBelieved] of cases) {
    const mandates = await Promise.all(given);
    const { read } = await reader(context, {
      reader: NEW[0],
      voters: NEW,
      listed: ALL_REPLACED,
      mandates,
    });
    await (isBelieved ? read() : assert.rejects(read(), /no three/));
  }
});

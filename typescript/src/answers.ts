/**
 * Checks the signature on a result or a read, by the rules in docs/signing.md.
 *
 * The signed bytes are built from what this client asked, and from the very text that it then parses.
 * Whether the signer is a replica in service is for `Replicas` to say.
 */

import { type Subject, subjectBytes } from "./encoding.js";
import { sha256, verify } from "./keys.js";
import type { Consistency, Hash, Key, Signature, SignedAnswer } from "./schema.js";
import { type Bytes, fromHex, joined, randomHex, toHex } from "./values.js";

const PATH_MAX = 32;
/** A block's results share one signature, so the latest verdicts are kept. */
const VERDICTS_KEPT = 64;
const [LEAF, NODE, JSON_TEXT] = ["00", "01", "01"];
const CONSISTENCIES = { linearizable: "00", committed: "01" };

const verdicts = new Map<string, Promise<boolean>>();

export interface Question {
  query: string;
  consistency: Consistency;
  nonce: string;
}

/** Its nonce is never used again, so no earlier answer fits it. */
export function newQuestion(query: object, consistency: Consistency = "linearizable"): Question {
  return { query: JSON.stringify(query), consistency, nonce: randomHex(16) };
}

export async function resultBytes(of: Subject, digest: Hash, answer: SignedAnswer): Promise<Bytes> {
  const leaf = await sha256(joined([bytes(LEAF + JSON_TEXT + digest), utf8(answer.text)]));
  return joined([subjectBytes("tidewater/results/1", of), bytes(await root(leaf, answer.path))]);
}

export async function readBytes(
  of: Subject,
  asked: Question,
  answer: SignedAnswer,
): Promise<Bytes> {
  const [nonce, question, reply] = [
    bytes(LEAF + asked.nonce),
    utf8(asked.query),
    utf8(answer.text),
  ];
  const [leaf, query, text] = await Promise.all([sha256(nonce), sha256(question), sha256(reply)]);
  const top = await root(leaf, answer.path);
  const rest = top + CONSISTENCIES[asked.consistency] + JSON_TEXT + query + text;
  return joined([subjectBytes("tidewater/read/1", of), bytes(rest)]);
}

/** The answer's `replica`, if its `signature` is that key's. Whatever is malformed has no signer. */
export async function signerOf(
  message: Bytes | Promise<Bytes>,
  answer: { replica: Key; signature: Signature },
): Promise<Key | undefined> {
  try {
    const [signed, key] = [await message, answer.replica.toLowerCase()];
    const name = JSON.stringify([key, answer.signature, toHex(signed)]);
    const verdict = verdicts.get(name) ?? verify(key, answer.signature, signed);
    if (verdicts.size >= VERDICTS_KEPT) verdicts.clear();
    verdicts.set(name, verdict);
    return (await verdict) ? key : undefined;
  } catch {
    return undefined;
  }
}

async function root(leaf: Hash, path: Hash[]): Promise<Hash> {
  if (path.length > PATH_MAX) throw new RangeError("the path is too long");
  let hash = leaf;
  for (const given of path) {
    // Hex digits in lower case sort as their bytes do.
    const pair = [hash, toHex(fromHex(given, 32))].sort();
    hash = await sha256(bytes(NODE + pair.join("")));
  }
  return hash;
}

function bytes(hex: string): Bytes {
  return fromHex(hex, hex.length / 2);
}

function utf8(text: string): Bytes {
  if (typeof text !== "string") throw new TypeError("it is not text");
  return new TextEncoder().encode(text);
}

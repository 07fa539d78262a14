/** Ed25519 keys, held by Web Crypto so that no script can read their secret half. */

import { signingBytes } from "./encoding.js";
import type { Command, Key, Signature, Signed } from "./schema.js";
import { type Bytes, fromHex, toHex } from "./values.js";

const ED25519 = "Ed25519";
/** What makes a seed a PKCS #8 document (RFC 8410), since Web Crypto imports no bare seed. */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

export class SecretKey {
  /** A browser keeps a key by storing these two in IndexedDB. */
  constructor(
    readonly handle: CryptoKey,
    readonly publicKey: Key,
  ) {}

  /** A new key, which can never be exported. */
  static async generate(): Promise<SecretKey> {
    const pair = await crypto.subtle.generateKey(ED25519, false, ["sign"]);
    return new SecretKey(
      pair.privateKey,
      toHex(await crypto.subtle.exportKey("raw", pair.publicKey)),
    );
  }

  /** Takes the text of a key file from `tidewater keys new`. */
  static async fromSeed(text: string): Promise<SecretKey> {
    const seed = text.trim();
    if (!/^[0-9a-f]{64}$/i.test(seed)) throw new RangeError("a secret key is 64 hex digits");
    const document = fromHex(PKCS8_PREFIX + seed, 48);
    const load = (isExportable: boolean) =>
      crypto.subtle.importKey("pkcs8", document, ED25519, isExportable, ["sign"]);
    const { x = "" } = await crypto.subtle.exportKey("jwk", await load(true));
    const raw = atob(x.replaceAll("-", "+").replaceAll("_", "/"));
    return new SecretKey(await load(false), toHex(Uint8Array.from(raw, (it) => it.charCodeAt(0))));
  }

  async sign(command: Command): Promise<Signed> {
    const signature = await crypto.subtle.sign(ED25519, this.handle, signingBytes(command));
    return { command, signature: toHex(signature) };
  }
}

export async function verify(key: Key, signature: Signature, bytes: Bytes): Promise<boolean> {
  const handle = await crypto.subtle.importKey("raw", fromHex(key, 32), ED25519, false, ["verify"]);
  return crypto.subtle.verify(ED25519, handle, fromHex(signature, 64), bytes);
}

export async function sha256(bytes: Bytes): Promise<string> {
  return toHex(await crypto.subtle.digest("SHA-256", bytes));
}

/** A public key with a checksum, for people to pass on. */
export async function addressOf(key: Key): Promise<string> {
  return `tw${key}${(await sha256(fromHex(key, 32))).slice(0, 8)}`;
}

/** The key that an address, or 64 hex digits, names. */
export async function publicKey(name: string): Promise<Key> {
  const text = name.trim().toLowerCase();
  if (/^[0-9a-f]{64}$/.test(text)) return text;
  if (!/^tw[0-9a-f]{72}$/.test(text)) {
    throw new RangeError(`"${name}" is not an address that starts with tw, or 64 hex digits`);
  }
  const key = text.slice(2, 66);
  if ((await addressOf(key)) !== text) {
    throw new RangeError("the address has a wrong checksum; check it for typos");
  }
  return key;
}

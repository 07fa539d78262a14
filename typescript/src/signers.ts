/** Keys whose secrets stay outside this program, such as in an HSM or among several people. */

import { signingBytes } from "./encoding.js";
import { SignerFailed, messageOf } from "./errors.js";
import { type SecretKey, verify } from "./keys.js";
import type { Command, Key, Signed } from "./schema.js";
import { type Bytes, fromHex, toHex } from "./values.js";

export type Signer = SecretKey | OutsideSigner;

/** A client takes this as its `key`. */
export class OutsideSigner {
  readonly publicKey: Key;

  /**
   * `signBytes` gets the whole message, and gives the 64 bytes of its Ed25519 signature. Several calls
   * may be under way at once. Each has until its command's deadline, when its `signal` is aborted.
   */
  constructor(
    publicKey: Key,
    private readonly signBytes: (
      message: Bytes,
      signal: AbortSignal,
    ) => Promise<Uint8Array | ArrayBuffer>,
  ) {
    this.publicKey = toHex(fromHex(publicKey, 32));
  }

  /** The signature is checked. */
  async sign(command: Command, withinMs?: number): Promise<Signed> {
    const [message, late] = [signingBytes(command), new AbortController()];
    let timer: ReturnType<typeof setTimeout> | undefined;
    const limit = new Promise<never>((_, reject) => {
      if (withinMs === undefined) return;
      timer = setTimeout(() => {
        reject(new Error("it did not answer before the command's deadline"));
        late.abort();
      }, withinMs);
    });
    try {
      const answer = await Promise.race([this.signBytes(message.slice(), late.signal), limit]);
      const signature = toHex(new Uint8Array(answer));
      if (signature.length !== 128 || !(await verify(this.publicKey, signature, message)))
        throw new Error(`its answer is not a signature by ${this.publicKey}`);
      return { command, signature };
    } catch (error) {
      throw new SignerFailed(messageOf(error), { cause: error });
    } finally {
      clearTimeout(timer);
    }
  }
}

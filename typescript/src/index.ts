export { Client, type Options } from "./client.js";
export { signingBytes } from "./encoding.js";
export {
  FalseAnswer,
  OutcomeUnknown,
  Refused,
  SignerFailed,
  TidewaterError,
  Unreachable,
} from "./errors.js";
export type { FeedListener } from "./feeds.js";
export { SecretKey, addressOf, publicKey } from "./keys.js";
export * as orders from "./orders.js";
export type { Read } from "./reads.js";
export type * from "./schema.js";
export { OutsideSigner, type Signer } from "./signers.js";
export { subAccountKey } from "./sub-accounts.js";
export { decimal, microseconds, millionths } from "./values.js";
export { type KnownNames, describe } from "./words.js";

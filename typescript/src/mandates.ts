/** What operators' signed commands prove about who holds a ledger's seats. */

import { signerOf } from "./answers.js";
import { type Subject, basisBytes, mandateBytes } from "./encoding.js";
import { sha256 } from "./keys.js";
import type { Command, KeySet, ReplicaInfo, Signed } from "./schema.js";

export const QUORUM = 3;
/** The rest of a proposal's basis says when it was drawn up. */
const BASIS_DIGITS = 48;
/** `over` begins the request id of a command of version 1, whose last six bytes start its basis. */
const OLD_BASIS_MARK = "6f766572";

/** Each seat and holder that `operators` or their successors have named, oldest first. */
export async function holders(
  mandates: Signed[],
  of: Subject,
  operators: KeySet,
): Promise<[number, ReplicaInfo][]> {
  const named: [number, ReplicaInfo][] = [];
  for (const signed of mandates) {
    if (!(await isSignedBy(operators, signed, of).catch(() => false))) continue;
    const { action } = signed.command;
    if (!("operation" in action)) continue;
    const { operation } = action;
    if (operation.type === "replace_replica") named.push([operation.replica, operation.with]);
    // They may have signed earlier changes too, which would lead back to retired keys.
    if (operation.type === "set_operators" && (await isBasedOn(operators, signed.command)))
      operators = operation.operators;
  }
  return named;
}

async function isSignedBy(operators: KeySet, signed: Signed, of: Subject): Promise<boolean> {
  const { command, signature, cosignatures = [] } = signed;
  if (command.deployment.toLowerCase() !== of.deployment || command.ledger !== of.ledger)
    return false;
  const message = mandateBytes(command);
  const signers = await Promise.all(
    [{ key: command.signer, signature }, ...cosignatures].map((it) =>
      signerOf(message, { replica: it.key, signature: it.signature }),
    ),
  );
  return operators.filter((it) => signers.includes(it.toLowerCase())).length >= QUORUM;
}

/** Whether it was drawn up while these were the operators. */
async function isBasedOn(operators: KeySet, { action, request }: Command): Promise<boolean> {
  const [current, id] = [await sha256(basisBytes(operators)), request.toLowerCase()];
  if (action.type === "propose")
    return !!action.basis?.toLowerCase().startsWith(current.slice(0, BASIS_DIGITS));
  return !id.startsWith(OLD_BASIS_MARK) || current.startsWith(id.slice(20));
}

# The API called a command refused that ran after an activation

**Found by:** an independent test of the known issues. The [clients' share](../consensus/refused-command-runs-after-activation.md) was fixed before.

**How it showed:** On a ledger of version 3, a sub-account's transfer got HTTP 400, `not_activated` and `retry: no`. After the activation, the same bytes moved 100 SALT.
Rust's `submit` of a saved command, straight to the replicas, called it refused too.

**Cause:** No block holds that refusal, since the release before must be able to read every block. So it spoke for one copy, and was passed on as if it spoke for all.

**Fix:** A gateway answers 425 with `retry: resend`, or 503 if the leader is too old to read the command. Once the deadline has passed, it gives the ledger's final receipt.
`submit` says that the outcome is unknown. The promise that a refusal is definite has its first wording again.

**Cost:** A program on the bare API has no final answer until the deadline. TypeScript's client of 0.3.0 resends until then, and reports `deadline_passed`.

**Test:** `a_command_that_is_too_new_is_not_called_refused`, `a_forwarded_command_that_is_too_new_stays_open_until_it_expires`,
`a_command_that_is_too_new_is_refused_only_if_nobody_can_send_it_again`, and the cases in `docs/outcome-cases.json`.

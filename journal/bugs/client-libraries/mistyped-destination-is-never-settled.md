# A mistyped destination "may have run"

**Found by** an independent test of the clients.

**How it showed.** A redemption to a destination with an accent was `OutcomeUnknown` in Python and TypeScript, and so was each resend.

**Cause.** The gateway refuses it with no signature, and only Rust knew that no ledger takes it.

**Fix.** Both check the destination before they sign or draft.

**Tests.** `test_a_destination_that_no_ledger_takes_is_not_signed`, and its twin in TypeScript.

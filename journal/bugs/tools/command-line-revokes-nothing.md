# A revocation with the wrong key said that it was done

**Found by.** The independent check of reported faults, beside script `reports/revoking-for-another-account-says-done`.

**How it showed.** `agent KEY --revoke` and `keeper revoke ASSET` exited with 0 when they were run with another account's key.

**Cause.** The ledgers accept revoking what was never approved.

**Fix.** Both look at the account first, and fail if there is nothing to revoke.

**Cost.** Revoking twice now fails the second time.

**What failed on the way.** Nothing.

**Test.** `a_revocation_with_the_wrong_key_does_not_pass_for_done`.

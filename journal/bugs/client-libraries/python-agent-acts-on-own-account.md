# A Python client for another account acted on its key's own

**Found by:** the independent checks of leads and of public reports, scripts `leads/client-for-an-account-spends-own-funds` and
`reports/revoking-for-another-account-says-done`.

**How it showed:** With `account` set, `transfer` spent the agent's own funds, and `approve_agent(key, None)` succeeded and revoked nothing.

**Cause:** Those actions name no account, and the methods ignored the client's.

**Fix:** Signing refuses, as `not_allowed`, any action that would act on the signer's account while the client is for another.

**Cost:** A program that used one client for both accounts needs two.

**What failed on the way:** Nothing.

**Test:** `test_a_client_for_anothers_account_never_acts_on_its_keys_own`.

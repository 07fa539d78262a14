# A Rust `Trader` for another account acted on its own

**Found by:** reading the Rust client for the cause of `leads/client-for-an-account-spends-own-funds`.

**How it showed:** After `as_agent_of`, `transfer`, `payout`, `release`, `pay_debt`, `fund_pool` and both approvals acted on the agent's own
account, and succeeded.

**Cause:** Those actions name no account, and the methods ignored the principal.

**Fix:** They are refused before signing.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `an_agent_never_acts_on_its_own_account_in_place_of_its_principals`.

# `lock` aborted after it had run, on every collateral ledger but the first

**Found by:** the independent checks of clients' records and of the edges, separately.

**How it showed:** `tidewater lock FERRO 10` committed and then panicked. So did `top-up`, `extend`, `release` and the keeper. No release
had this.

**Cause:** The totals found a ledger's reading by its place in a list, and an earlier fix had made that list hold only the ledger that was
asked.

**Fix:** They find it by its id.

**Cost:** None.

**What failed on the way:** Nothing. No test had run these commands on a second ledger.

**Test:** `liens_are_kept_on_a_collateral_ledger_that_is_not_the_first`.

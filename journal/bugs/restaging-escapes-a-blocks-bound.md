# Restaging an account escaped a block's bound

**Found by.** The independent review of the journal, by reading.

**How it showed.** Ageing an account with one claim and 6,400 unconfirmed seizures added them all up, and was charged one step.

**Cause.** The work was charged only for accounts with many claims.

**Fix.** In part. It is now charged for many seizures too, so a block does it for one such account and not for each. One account is still
restaged in one piece, and the first block after a restart still values every account.

**Cost.** None.

**What failed on the way.** Splitting one account's restaging was dropped on paper: until it ended, the account would be judged with lapsed
claims that still gave credit.

**Test.** `restaging_an_account_is_charged_for_its_unconfirmed_seizures_too`. For what remains,
`one_accounts_restaging_stays_within_the_allowance` is expected to fail.

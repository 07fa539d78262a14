# A repair paid a sub-account on a ledger of version 3

**Found by.** An independent test of the runbook.

**How it showed.** A ledger was restored from before its activation. The repair sent a forgotten payout to a sub-account again, and the units could not leave.

**Cause.** Only new payouts checked the ledger's version.

**Fix.** From version 5 such a statement does not agree, so the sub-account gets its cash back.

**Cost.** That cash counts against the repair's limit.

**Test.** `a_sub_account_gets_cash_for_a_payout_that_a_ledger_of_version_3_forgot`.

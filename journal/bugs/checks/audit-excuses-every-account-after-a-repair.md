# After a repair, the audit excused every account

**Found by.** [An independent review](../../second-review-of-version-5.md).

**How it showed.** After any repair or resume, a bankrupt could be closed past where its solvency ran out. With one price in doubt, a charge of any size passed.

**Cause.** The audit kept one flag for all shortfalls, did not save it, and gave a shortfall no bound during a doubt.

**Fix.** It keeps and saves the accounts that statements and charges have changed, and values a shortfall at the worse prices. It also checks that a restored venue pays nothing before each ledger's statement. The tighter checks found no fault in the venue.

**Cost.** A saved audit holds those accounts. One that starts from an export still excuses all of them, until the next acceptance.

**Test.** `a_repair_or_a_resumed_audit_excuses_no_late_close_of_another_bankrupt`, `a_price_in_doubt_excuses_no_charge_beyond_the_debt` and `a_payout_before_every_ledger_has_made_its_statement_is_caught`.

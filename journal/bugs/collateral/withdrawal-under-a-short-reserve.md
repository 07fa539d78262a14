# A withdrawal lets a false report of a short reserve liquidate

**Found by** a review of version 6, as two known issues.

**How it showed.** After a withdrawal from behind a position, an account's locks counted at whatever share the signers reported. Cash from a last seizure of a short asset could be withdrawn in full.

**Cause.** Orders, withdrawals and seized cash each had a rule of their own.

**Fix.** From version 7 [one rule](../../short-reserves.md#one-rule) covers all three.

**Cost.** An owner of two liens in the short asset must close its positions before it releases either.

**Test.** `a_false_report_liquidates_nobody_who_has_tried_to_withdraw`, `cash_that_was_seized_at_the_whole_price_bars_withdrawals_too`.

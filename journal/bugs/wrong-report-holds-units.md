# A wrong report of a fall holds units

**Found by.** It was a documented limit of 0.3.0.

**How it showed.** A debtor's claim lapsed while most reporters showed a false fall. More units were seized than the debt needed, and came back only when the report was corrected.

**Cause.** Until the lien has expired, a true fall and a false one can give the same blocks.

**Fix.** None is possible. If the fall is true, units that are not taken at the lapse go home, and [the fund pays](unconfirmed-fall-is-bought-at-the-old-price.md). Holding them costs the owner only a delay, which a renewal avoids.

**Test.** `a_wrong_report_holds_no_units` is expected to fail. `it_is_never_bought_at_a_wrong_report` shows the bound.

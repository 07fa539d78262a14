# The audit blamed two sound statements

**Found by.** 400 random histories with restores and repairs, where CI runs 24.

**How it showed.** Seeds 83 and 142 ended with `wrong_repair`, though the venue had followed its rules.

**Cause.** A refused statement lists the totals as if its held units had been settled, and the audit saw no such return. And an old price that waits for others is accepted before it is in force, which the audit allowed only in a pause.

**Fix.** In a refused statement, an owner's total paid may be higher by up to its held units. While a price is old, a correction may use its latest reports.

**Test.** `a_refused_statement_may_list_the_return_of_held_units` and `a_statement_may_be_valued_at_a_price_that_waits_for_others`.

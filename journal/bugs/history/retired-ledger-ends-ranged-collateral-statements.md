# After a retirement, ranged collateral statements were refused for good

**Found by** an independent test of the operator's tools.

**How it showed.** With old segments dropped, a former holder got `not_recorded` for a range that began after the ledger was switched off.

**Cause.** The statement needed holdings that would never come.

**Fix.** Such a ledger is left out of a range that starts after its last stored block. Other statements have its movements, with empty totals after the gap and a `closing_unknown` line. Refusing those would have ended every owner's whole statement.

**Cost.** A reader of the CSV must accept empty `free` and `locked` cells.

**Test.** `a_retired_ledger_has_no_totals_after_a_gap_and_no_part_in_a_later_range` in `crates/access/history/tests/history`.

# Statements of a range between two gaps had wrong cash and locked units

**Found by** an independent test of the history.

**How it showed.** Units were locked in one absent segment and released in another. The range between showed 0 locked where 400 were, with no warning. Cash went the same way.

**Cause.** A sum of zero over the gaps was taken to mean that nothing had moved.

**Fix.** The ends of a range are checked against the gaps whatever the sum.

**Cost.** Idle accounts' ranges are refused too, and every collateral range between two gaps. Serving them would need each account's totals in each segment.

**Test.** `no_range_closes_with_cash_from_among_gaps_whose_movements_cancel`, `no_range_of_collateral_starts_or_ends_where_a_lien_may_be_hidden` in `crates/access/history/tests/history`.

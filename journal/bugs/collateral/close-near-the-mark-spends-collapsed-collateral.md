# A close near the mark spent collateral that had collapsed

**Found by.** It was a documented cost of [an earlier fix](../margin/close-spends-value-in-doubt.md).

**How it showed.** An account whose collateral was reported at $10 closed 0.24% under the mark. It passed $189.60 to another account.

**Cause.** A close within 0.25% of the mark needed solvency only at the last accepted prices.

**Fix.** None. Requiring solvency at any lower reported price was built, and stopped this case. It was withdrawn, since a wrong report could then block a sound trader's stop-loss, against a guarantee.
If the feed has died, nothing tells a collapse from a sound asset, and allowing only the mark or better trapped sound traders.

**Test.** `a_close_takes_nothing_from_collateral_whose_collapse_is_reported` and `a_close_takes_nothing_from_collateral_whose_collapse_is_not_reported` are expected to fail.

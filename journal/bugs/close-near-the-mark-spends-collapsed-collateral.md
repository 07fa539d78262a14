# A close near the mark spent collateral that had collapsed

**Found by.** It was a documented cost of [an earlier fix](close-spends-value-in-doubt.md).

**How it showed.** An account whose collateral was reported at $10 closed 0.24% under the mark. It passed $189.60 to another account.

**Cause.** A close within 0.25% of the mark needed solvency only at the last accepted prices.

**Fix.** In part. From version 5, an order's fill also needs solvency at any lower price that is being reported for its collateral.
If the feed has died, nothing tells a collapse from a sound asset, and allowing only the mark or better trapped sound traders. Forced closes are unchanged.

**Cost.** While a wrong report shows an account as insolvent, its orders close only at the mark or better. Neither the audit nor the money search checks the new rule.

**Test.** `a_close_takes_nothing_from_collateral_whose_collapse_is_reported`. Expected to fail: `a_close_takes_nothing_from_collateral_whose_collapse_is_not_reported`.

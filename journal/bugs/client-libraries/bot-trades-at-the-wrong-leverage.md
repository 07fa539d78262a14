# A bot silently traded at 1× when asked for 3×

**How it showed:** Freqtrade opened a third of the position that its strategy asked for.

**Cause:** It caps leverage by CCXT's leverage tiers, and takes 1 for a market that has none.

**Fix:** The exchange reports one tier for each market. Calls and parameters that would set a leverage are refused, and never ignored.

**Test:** `test_a_bot_learns_how_much_leverage_it_may_use`.

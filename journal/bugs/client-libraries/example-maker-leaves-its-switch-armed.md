# The example maker left its dead-man's switch armed

**How it showed:** Ten seconds after a clean exit, all the account's orders were cancelled, in every market.

**Cause:** It cancelled its quotes, and did not disarm the switch. On SIGTERM it did neither.

**Fix:** On any clean stop it cancels its quotes and then disarms the switch. If the cancel fails, the switch stays armed.

**Test:** `test_the_market_maker_quotes_both_sides_and_cleans_up`.

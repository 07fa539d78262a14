# A CCXT stop became a take-profit

**Found by:** the independent check of public reports, script `reports/ccxt-stop-becomes-take-profit`.

**How it showed:** A sell stop at 199, placed just after the mark fell to 198, never fired as the mark fell to 180.

**Cause:** `stopPrice` was treated as `triggerPrice`, whose direction comes from the present mark. A missing mark counted as 0.

**Fix:** `stopPrice` is a stop unless a direction is given. With no mark, `triggerPrice` needs its direction. Results name the kind.

**Cost:** A program that sent `stopPrice` for a take-profit must send `takeProfitPrice` or a direction.

**What failed on the way:** Nothing.

**Test:** `test_a_stop_is_a_stop_wherever_the_mark_is` and `test_an_order_that_cannot_be_placed_as_asked_is_refused`.

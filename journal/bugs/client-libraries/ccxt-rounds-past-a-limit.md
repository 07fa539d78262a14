# CCXT traded past an order's limit

**How it showed:** An offer at 0.104 sold at 0.10, in a market whose tick of 0.01 was waived.

**Cause:** CCXT's `price_to_precision` rounds to the nearest tick. It rounded triggers too, which need no tick, and it could raise a bid in any market.

**Fix:** A bid is rounded down and an offer up, and only while the venue applies the tick. A trigger keeps its six decimals.

**Test:** `test_a_limit_is_never_rounded_past_itself_nor_to_a_waived_tick`.

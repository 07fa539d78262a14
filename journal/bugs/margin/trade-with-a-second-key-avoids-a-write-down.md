# A trade with a second key avoids a write-down

**Found by:** an independent test of the core.

**How it showed:** Two equal winners gave $37,457 and $53.

**Cause, by reading:** Cash transfers are refused in a deficit, but a trade away from the mark moves a gain just as well.

**Fix:** None. It is a [known limit](../../../docs/guarantees.md#known-limits). Refusing fills over 0.25% from the mark in a deficit would only make it take more trades, and would stop honest closes in a crash. Fixing each account's share as the doubt begins [was built](../../gains-when-a-loss-arises.md) in several ways. Each passes the test, but takes collateral from an account that has no gain left, and none stops the same trade just before the first report.

**Test:** `a_trade_with_a_second_key_avoids_no_write_down` is expected to fail.

# An overdue seizure hid provisional cash

**Found by.** An independent test of version 5's money rules.

**How it showed.** A close into a second key's bid, 3% under the mark, cost the fund $5,806.

**Cause.** [An earlier fix](../margin/provisional-cash-deducted-twice.md) judged the overlap by each asset's totals.

**Fix.** Only seizures that are themselves provisional are offset. The audit no longer expects such a close, which it reported as `missed_liquidation`.

**Cost.** Up to 64 unconfirmed seizures of an asset are read. Provisional cash from any others can be deducted twice until they are confirmed.

**Test.** `an_ordinary_seizure_that_is_overdue_hides_no_provisional_cash`.

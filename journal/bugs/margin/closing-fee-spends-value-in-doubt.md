# A forced close's fee spent collateral whose price was in doubt

**Found by.** An independent test of lapses and liquidations.

**How it showed.** A lapse on collapsed FERRO paid its 1% fee to the trader's second key, and the fund lost $67,971. A liquidation's fees left an account short at the worse values.

**Cause.** The close's price was limited by the solvency that was sure, and its fee by solvency at the last accepted prices.

**Fix.** From version 5 one limit covers both, `room_to_close`.

**Cost.** An account with a price in doubt may pay a fee of only 0.25%.

**Test.** The venue's `accomplices.rs`, and the audit's `losses.rs`.

# A lock that gave no credit counted as used

**Found by.** The independent check of the core, script `unused-lock-closes-positions-again`.

**How it showed.** A trader locked an asset that had no price yet, and then traded on other collateral. When that lock lapsed, 22 of 100 SOL were closed.

**Cause.** A trade marked every claim that had not lapsed as used.

**Fix.** It passes over a holding that gives no credit, for want of a price or a first echo, or by a haircut of 100%. So does the audit, but for the echo.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_lock_that_gave_no_credit_at_a_trade_was_not_used`.

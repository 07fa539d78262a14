# A stop was refused while nothing liquidated either

**Found by.** The independent check of special states that meet, script `money2/stop-refused-while-not-liquidated`.

**How it showed.** A solvent account with dust in doubt was held until it was bankrupt.

**Cause.** With negative equity, every reduction lowers the ratio to maintenance margin.

**Fix.** A reducing fill at the mark or better is always allowed, and one near it while a price is in doubt.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_stop_fills_at_the_mark_while_doubt_holds_off_liquidation`.

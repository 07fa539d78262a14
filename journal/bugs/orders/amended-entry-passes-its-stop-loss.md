# An amendment moved an entry past its stop-loss

**Found by** an independent test of orders.

**How it showed.** A bid was amended to a price at which placing it is refused.

**Cause.** Amendments did not check the bracket.

**Fix.** From version 5 a new price or trigger is checked against it.

**Cost.** None.

**Test.** `an_entry_cannot_be_amended_past_its_stop_loss`.

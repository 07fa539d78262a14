# A running keeper passed over a slower ledger

Found by a review of the known issues.

**How it showed.** A ledger that answered 0.5 s after another was left out, so a dearer asset was locked.

**Cause.** The wait took no account of which asset was cheaper, or of how much time the margin left.

**Fix.** The keeper waits up to 3 s for a cheaper asset. Meanwhile it reads the margin twice a second, and stops waiting once equity is halfway from the trigger to a breach.

**Cost.** A top-up that is not urgent can come 2.5 s later while a cheaper ledger is silent and its link is fresh.

**Test.** `a_running_keeper_waits_for_a_cheaper_ledger_while_the_margin_allows`.

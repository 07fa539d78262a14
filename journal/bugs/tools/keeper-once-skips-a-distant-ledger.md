# A keeper that ran once skipped a distant ledger

Found by an independent test of the keeper's edge cases.

**How it showed.** SALT's ledger was 300 ms away, and FERRO's was near. With ten cents of FERRO free, `keeper run --once` never locked any SALT, and failed with `margin_short`. With plenty, it locked the dearer FERRO.

**Cause.** [An earlier fix](keeper-waits-on-a-dead-ledger.md) gave other ledgers half a second once one had any funds. A new connection takes several round trips. Only the next look waited longer, and `--once` took none.

**Fix.** Every look of `--once`, and the first of a keeper that stays running, gives each ledger with a fresh link the full 3 s.

**Cost.** Those looks take up to 2.5 s longer if such a ledger is silent. At later looks, a ledger that lags by over half a second is still passed over, so a dearer asset may be used, or a `margin_short` warning may precede the top-up.

**Test.** `a_keeper_that_runs_once_waits_for_a_distant_ledger` and `a_keeper_that_has_just_started_waits_for_a_distant_ledger`.

# A halt that outlasted a lien let the loser go home whole

**Found by.** The independent check of special states that meet, script `money2/halt-outlasts-lien`.

**How it showed.** All 20,000 SALT expired behind a halted long, and the short got $4,001 of its $16,000.

**Cause.** A lapse could not close a halted position, and seized only what was owed at the last price. Expiry needs no
drop.

**Fix.** The last seizure: half-way through its window, a lapsed claim pays the gap, at what the reporters say if that
is worse. An account with no margin to free keeps maintenance margin.

**Cost.** Collateral is turned into its owner's cash, with the conversion fee, though it may prove not to be owed.
Reporters who share a wrong unit can have most of a lapsed claim converted. A fall after expiry has only that cash
behind it.

**What failed on the way.** The trial rules took the gap at the halted price, which paid the short $10,222. They also
kept nothing from a rescue that had never been used, though it was all that stood behind the position.

**Test.** `a_loser_pays_all_that_it_lost_in_a_halt_that_outlasted_its_lien`,
`a_halt_that_outlasts_a_lien_keeps_initial_margin_as_cash`,
`a_rescue_that_was_never_used_still_leaves_maintenance_margin_behind_a_halted_position`.

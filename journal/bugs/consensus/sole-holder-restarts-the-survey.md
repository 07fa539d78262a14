# A sole holder could keep the fund's survey from ending

**Found by.** The independent check of the money rules, by reading. A test then showed it.

**How it showed.** The only holder of an asset with no price, or on a stale link, locked and released in turn. No payout went through
meanwhile. A taker or a liquidation that met a maker on cash would have stopped too.

**Cause.** The survey begins again when its aim changes, and the aim followed whether the asset had any claims.

**Fix.** The aim keeps an asset or a link until its doubt or its staleness ends, or the ledger is retired.

**Cost.** The survey goes on meanwhile, with nothing to find.

**What failed on the way.** Nothing.

**Test.** `a_sole_holder_cannot_keep_the_survey_from_ending`.

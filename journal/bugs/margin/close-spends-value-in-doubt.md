# A closing fill spent equity that existed only at a price in doubt

**Found by.** The independent check of special states that meet, scripts `money2/close-spends-collapsed-collateral` and
`money2/close-spends-halted-loss`.

**How it showed.** A pair moved $37,778 out of an account that could not release $1.

**Cause.** A reducing fill was judged at the last accepted prices, with excused claims. A forced close took its room
from the same figures.

**Fix.** Both may lose only what the worse values leave, or 0.25% while the account stays solvent.

**Cost.** A pair can still move that 0.25%. A trader with a price in doubt may be unable to sell to a bid further off,
and a forced close goes off the book sooner.

**What failed on the way.** Allowing only the mark or better trapped sound traders, since bids lie under the mark.

**Test.** `a_close_gives_away_nothing_that_exists_only_at_a_halted_price`,
`a_forced_close_spends_no_lien_that_may_have_expired`,
`a_position_can_be_closed_near_the_mark_while_its_collateral_is_suspect`.

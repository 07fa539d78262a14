# A lapse that was undone still closed part of a position

**Found by.** The money search, with `SEARCH_SEED=5101` in `a_crash_stays_within_the_bounds`.

**How it showed.** A claim lapsed while a price was in doubt, and counted again when the bound fell. The venue then closed $15,000 of a
position for that lapse, and charged $149.

**Cause.** Lowering the margin to free moved all that was left of it into the account's carry, which names no claim. So it outlived
whatever undid the lapse: a bound that fell, a renewal or a grace.

**Fix.** What is left for claims that the account still holds stays in their used units. It leaves when they count again, and comes back if
they lapse again. The carry keeps only what is left for claims that have gone.

**Cost.** None. A carry that version 3 made is converted as it is, since its state does not say where that came from.

**What failed on the way.** Ending the carry when no claim is lapsed was not built. It would also end the carry of a claim that was dropped
or written off, and a second lapse would close nothing.

**Test.** `a_lapse_in_doubt_closes_nothing_once_its_lien_is_renewed`, `a_lapse_in_doubt_closes_nothing_while_its_stage_has_gone_back`.

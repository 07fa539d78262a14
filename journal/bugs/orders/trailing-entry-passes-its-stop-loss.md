# A trailing entry drifted past its stop-loss

**Found by:** reading the rules.

**How it showed:** A trailing buy followed the mark down to below its stop-loss, which would have closed whatever it opened.

**Cause:** Only a trader's amendments were checked against the bracket.

**Fix:** From version 5 the entry is cancelled in place of that move. Leaving it at its last level would open a position at a price that its trail does not give.

**Cost:** None.

**Test:** `a_trailing_entry_ends_before_it_passes_its_stop_loss`.

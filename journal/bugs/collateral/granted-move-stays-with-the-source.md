# A granted move stayed with its source, and nothing said so

Found by an independent test of lagging links.

**How it showed.** The venue granted a move, but its answer came after the lien had expired. The units were free at the source, with no event for the move.

**Cause.** A lien that ended took its waiting move with it. The venue had granted the move, so it sent no refusal.

**Fix.** From version 5 the lien's ledger emits `release_refused` with `unknown_lien`. Finishing the move at expiry was rejected: that ledger cannot tell a granted move from a refused one, and would lock the units again for a venue that may be gone.

**Cost.** If the venue refuses the move too, there are two events for it.

**Test.** `a_move_whose_lien_expires_before_the_answer_comes_is_refused`.

# A repair closed a position for a lien that had been replaced

**Found by.** The independent check of the core's version 3, script `repair-closes-for-a-replaced-lien`.

**How it showed.** After a restore, 37 of a winner's 480 SOL were closed as a lapse, for a fee of $104. It had the same amount locked at
every moment.

**Cause.** Units that a statement moved to a new lien counted as used there. Their old claim then ended as a lapse of used credit as well.

**Fix.** Units that move leave their old claim with no margin to free, whether it has expired, lapsed or neither. They stay as used as they
were.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_lien_that_was_replaced_before_it_ran_out_closes_nothing_at_a_repair`.

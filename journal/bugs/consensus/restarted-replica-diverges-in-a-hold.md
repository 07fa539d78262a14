# A restarted replica diverged while the venue was held

**Found by.** The independent check of the core, script `restarted-replica-diverges-in-a-hold`.

**How it showed.** In a restored venue's hold, with a short position and reports above twice the mark, each restarted replica was outvoted
again and again.

**Cause.** An account's exposure is remembered until the listings' epoch rises, and is not stored. A pause keeps a price `old` while the
reports move a short's worse value, and that did not raise the epoch.

**Fix.** Any median that moves during a pause raises it.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_restart_changes_nothing_while_the_reports_run_away_from_a_held_mark`.

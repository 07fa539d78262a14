# A keeper that had acted exited with the status for "nothing changed"

**Found by:** a review of the guarantees that had been reworded.

**How it showed:** `keeper run --once` renewed a lien, found trouble, and exited with 1. So did `relay --once` after carrying one link's
messages, `operator refresh` after rewriting its file, and `set-price` after sending reports.

**Cause:** Each passed its error on without regard to what it had done.

**Fix:** They exit with 4 once they have changed anything, and the guarantee reads as it was released.

**Cost:** A timer that alerted only on status 1 must alert on any but 0.

**What failed on the way:** The guarantee had first been reworded to allow it.

**Test:** `a_keeper_says_when_the_venue_has_not_heard_of_a_renewal`,
`a_relay_or_a_refresh_that_missed_one_ledger_does_not_say_that_nothing_changed` and
`set_price_does_not_say_that_nothing_changed_once_it_has_reported`.

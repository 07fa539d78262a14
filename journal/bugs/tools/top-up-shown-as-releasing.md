# Between a repair's halves, a top-up was shown as being released

**Found by:** a lead of the independent check of clients and tools.

**How it showed:** Once the collateral ledger had run its half, and while the venue had not yet frozen its end, `collateral` listed a top-up under `releasing`.

**Cause:** Neither end was frozen, so the locks in flight were read from lanes that the repair had just emptied.

**Fix:** Ends whose last repairs differ count as waiting for a repair.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_top_up_between_the_halves_of_a_repair_is_on_its_way_to_the_venue`.

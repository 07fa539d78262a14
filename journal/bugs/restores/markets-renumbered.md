# After a restore, an order for one market bought another

**Found by:** the independent check of the operators' tools, script `operators/markets_renumbered`.

**How it showed:** `order buy DOGE` bought PEPE, and `refresh` and `doctor` found nothing wrong.

**Cause:** A restored venue gives out the numbers that it has forgotten again. The file and the venue were merged by count, and
their names never compared.

**Fix:** `list-market` and `list-asset` refuse a number that the file gives to another. The command line compares a later listing
with the venue's before it signs, and asks three replicas if they differ. `refresh` rewrites names and added ledgers that differ,
and `doctor` reports them.

**Cost:** One more query before signing for a market or asset that was listed after the founding.

**What failed on the way:** Nothing.

**Test:** `a_name_is_never_signed_as_another_markets_number` in crates/tidewater/tests/tidewater/operating/restored.rs.

# A new asset took a forgotten asset's number

**Found by:** the independent check of known faults, script `known/j3-forgotten-ledger` with `CASE=number`.

**How it showed:** After a restore, listing SILVER on one ledger meant that GOLD on another could never be listed, and its debtor
got nothing.

**Cause:** `list-asset` asked only the new asset's own ledger.

**Fix:** Once the venue has been restored, it asks every ledger in the file that is not retired.

**Cost:** On a venue that was ever restored, an asset can be listed only while those ledgers answer.

**What failed on the way:** Nothing.

**Test:** `a_forgotten_assets_number_is_kept_for_it_on_every_ledger` in crates/tidewater/tests/tidewater/operating/restored.rs.

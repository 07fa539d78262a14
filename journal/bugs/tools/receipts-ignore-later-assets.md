# A lock of an asset that was listed later was not checked against its ledger

**Found by:** the independent check of the history, as a lead.

**How it showed:** Any ledger could sign a lock of such an asset, and it read "100 of asset 2", even with a refreshed deployment file.

**Cause:** The verifiers and `proof list` read only the founding assets.

**Fix:** They read the later ones too.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_lock_of_an_asset_that_was_listed_later_must_be_of_that_assets_ledger` in `history`.

# An issuer was replaced in name only

**Found by:** the independent check of guards, script `guards/issuer-replaced-in-name-only`.

**How it showed:** The venue ran `issuer=NEW` and the old key went on minting. A collateral ledger ran `haircut=0.9` to no effect.
After a true replacement `/v1/listings` named the old key.

**Cause:** Both ledgers store a whole asset, and each obeys only its own part.

**Fix:** `propose` refuses a term that the ledger does not obey. The venue may only record the issuer that the asset's ledger
already has. `/v1/listings` gives the issuer that the asset's own ledger last named.

**Cost:** While a collateral ledger is down, one request for the listings a second waits 150 ms. The binary stream and the feeds
still give the venue's own record.

**What failed on the way:** Nothing.

**Test:** `a_half_or_a_term_is_refused_by_a_ledger_that_it_is_not_for` in crates/tidewater/tests/tidewater/operating/restored.rs.

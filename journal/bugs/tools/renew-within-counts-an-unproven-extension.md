# `renew_within` counted an extension that the venue had not heard of

**Found by:** the independent check of the clients, script `clients/renew-within-counts-an-unproven-extension`.

**How it showed:** It said a week, and the position was closed within the minute.

**Cause:** It was worked out from the lien's expiry, and not from the claim's.

**Fix:** It goes by the claim's expiry and stage, and is unknown while the venue is silent.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `an_extension_puts_off_renewal_only_once_it_is_proven`.

# A ledger that ran an outdated half of a repair charged the venue with stolen keys

**Found by:** a reading of the code, and then shown on real processes.

**How it showed:** The plan was from under version 2, and took the very next epoch. The venue upgraded and repaired another link, which rotated this one onto that epoch. The peer ran its
half before a relay had carried the handover, and froze the link as a contradiction. No money moved.

**Cause:** Only the [opposite order](upgrade-between-halves-charges-stolen-keys.md) was checked.

**Fix:** `propose` and `submit` refuse a half, at either end, if the other end has used up its epoch and so can never run its own.

**Cost:** They read the other ledger first, and go on without it after 3 s. Neither ledger can see the other, so two parties who submit in the same instant, or cannot reach each other, still need a second repair.

**What failed on the way:** Nothing.

**Test:** `a_half_is_refused_once_the_other_end_has_used_up_its_epoch`.

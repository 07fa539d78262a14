# After a power cut, claims on a dark link lapse with no warning (open)

**Found by** independent checks of the money and runtime fixes, script `power-cut-lapses-without-warning`.

**How it showed.** The venue lost power for 3 s, with right clocks, and one link stayed dark for half a seizure window. A claim whose lien had three days left went from `backing`
to `lapsed` in one block, and its solvent trader was closed. The release before this one kept the position.

**Cause.** The [rule for outages that nothing measured](clocks-back-credit-outlives-lien.md) adds 30 days to the bound in one step. A claim's stage follows the bound, so it is never `expiring`.

**Fix.** None yet. The bound alone cannot give every lien its warning, so the venue would have to stage all of a link's claims as `expiring` while that link is in doubt.

**Cost.** None.

**What failed on the way.** Nothing was tried.

**Test.** `a_claim_is_warned_of_before_it_lapses_after_a_power_cut` in the ledger crate is expected to fail. It follows the bound, so a fix in the venue needs it moved there.

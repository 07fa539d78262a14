# After a power cut, claims on a dark link lapsed with no warning

**Found by** independent checks of the money and runtime fixes, script `power-cut-lapses-without-warning`.

**How it showed.** The venue lost power for 3 s, with right clocks, and one link stayed dark for half a seizure window. A claim whose lien had three days left went from `backing`
to `lapsed` in one block, and its solvent trader was closed. The release before this one kept the position.

**Cause.** The [rule for outages that nothing measured](clocks-back-credit-outlives-lien.md) trusted the wall clocks for half a window, and then added 30 days to the bound in the block that also ended the grace.

**Fix.** The doubt shows from the first block. Every claim is `expiring` until its link echoes, which its owner's feed says, half a window before it would lapse.

**Cost.** Every power cut brings each owner a warning, which is taken back when the link answers. Positions on a link that stays dark are still closed.

**What failed on the way.** Making those claims `lapsed` at once [did harm](power-cut-lapses-every-claim.md).

**Test.** `a_claim_is_warned_of_half_a_window_before_it_lapses_after_a_power_cut` and `a_link_that_is_back_within_half_a_window_of_a_power_cut_finds_its_claims_whole` in the venue crate.

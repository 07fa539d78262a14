# After a power cut, traders on a dark link were closed out with no warning

**Found by** independent checks of the money and runtime fixes, script `power-cut-lapses-without-warning`.

**How it showed.** The venue lost power for 3 s, with right clocks, and one link stayed dark for half a seizure window. A claim whose lien had three days left went from `backing`
to `lapsed` in one block, and its solvent trader was closed. The release before this one kept the position.

**Cause.** The [rule for outages that nothing measured](clocks-back-credit-outlives-lien.md) trusted the wall clocks for half a window, and then added 30 days to the bound in the block that also ended the grace.

**Fix.** The doubt shows from the first block. Every claim is `lapsed` at once, which its owner's feed says, and the grace then leaves half a window to lock elsewhere or close before the venue closes or drops anything.

**Cost.** The warning is the stage `lapsed`, with no `expiring` before it, as after any outage that outlasts a claim's margin of time. Positions on a link that stays dark for longer are still closed.

**What failed on the way.** Staging those claims as `expiring` was dropped on paper. That stage gives credit, which a lien that may have expired must not.

**Test.** `after_a_power_cut_an_owner_is_told_half_a_window_before_a_dark_link_closes_it_out` and `a_link_that_is_back_within_half_a_window_of_a_power_cut_finds_its_claims_whole` in the venue crate.

# A relay that died before an election held up every liquidation for 8 s

**Found by.** The independent check of the money fixes, script `late-wait-ignores-the-lag`. No release had it.

**How it showed.** One relay died, and the venue then changed leader. Liquidations and stops on all links waited 8 s, though the limit is `stale_after` plus three times a link's lag.

**Cause.** A regression of [the fix for sick leaders](two-sick-leaders-use-up-a-links-time.md), which awaits a link that has only just gone dark. The lag came from the link's bound,
and that had run on while it was dark.

**Fix.** Such a link is awaited for `stale_after` alone. Its makers are then spared for the usual 4 s, which covers a far relay and holds up nobody else's orders.

**Cost.** None.

**What failed on the way.** The lag of the last fresh block is no better, since a link that falls silent stays fresh until that is `stale_after`.

**Test.** `a_link_that_died_just_before_an_election_holds_up_others_stops_for_2_s`.

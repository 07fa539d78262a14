# An expired lien gave credit after a power cut

**Found by** two independent tests of links.

**How it showed.** A lien expired while the venue was off, and its clocks came back where they had stopped. Reads showed $49,000 of credit until the reporters were heard, or for half a window if their clocks had stopped too. An order could spend that credit on a close far from the mark.

**Cause.** Reads and closing orders went by the wall clocks' estimate of the ledger's height.

**Fix.** Until a link echoes the new term, its claims give no credit in any read, proof or claim event, and none to a closing order. They still hold off liquidation, [by the estimate](../../disputed-outages.md).

**Cost.** A sound account shows less equity, perhaps below zero, until its link answers, and closes only within 0.25% of the mark. The keeper, the command line and the pages allow for that. Other programs must look for an `expiring` claim with no credit.

**Test.** `no_read_shows_credit_for_an_expired_lien_whatever_the_clocks_say`, `an_expired_lien_pays_for_no_close_far_from_the_mark_although_every_clock_lost_the_outage`, `credit_that_the_venue_withholds_after_a_power_cut_calls_for_no_top_up`.

# A short second outage left no time for top-ups

**Found by.** A review of the guarantees against the last release's.

**How it showed.** The venue stopped for 5 s, 28 s after another outage. A mild breach was liquidated 2 s after it came back, though a top-up is promised 30 s.

**Cause.** [An earlier fix](short-outages-renew-the-wait.md) stopped short outages from renewing the wait, which held up lapses and liquidations alike.

**Fix.** Liquidations have a wait of their own, which every outage renews. It counts no lien that may have expired, and holds up no lapse or seizure.

**Cost.** While a link is dark, a series of outages can keep a position between two thirds of maintenance margin and all of it, as in the last release.

**What failed on the way.** Nothing.

**Test.** `a_top_up_has_its_30_s_after_a_short_second_outage_too`.

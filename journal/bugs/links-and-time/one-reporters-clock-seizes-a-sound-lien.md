# One reporter's clock had a sound lien seized

**Found by** an independent test of lagging links.

**How it showed.** After a short power cut, one clock of three was four days ahead and among the first two heard. A solvent trader had 105 FERRO seized, for a fee of $262, and its dead-man's switch of a day fired.

**Cause.** The venue took the longest time that the first majority showed, and acted on it at once. One clock could also lengthen an outage that a majority had timed.

**Fix.** A time counts only if more than a minority shows it. Otherwise the venue [waits up to 30 s](../../disputed-outages.md) for the other reporters. A wrong clock still wins if no honest majority is heard by then.

**Cost.** While they disagree, orders cannot fill and stops wait. A slow clock can put off a lapse for those 30 s.

**Test.** `one_wrong_clock_lapses_no_claim_seizes_nothing_and_fires_no_switch`, `one_clock_cannot_lengthen_an_outage_that_a_majority_has_timed`, and the audit's `a_bound_that_follows_one_reporters_clock_is_found_from_version_5`.

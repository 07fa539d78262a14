# The audit failed a sound venue with an even number of reporters

**Found by:** an independent test of changes of terms, script `changes/audit-fails-a-sound-venue-with-four-reporters`.

**How it showed:** Four honest reporters followed a fall of 2% in turn, and `audit` reported `bad_price` with status 3.

**Cause:** The audit always wanted a majority within 1% of the price. The venue asks that only while a reporter is silent, and otherwise takes the lower of the middle two.

**Fix:** The audit also accepts the lower median when every reporter's word is recent.

**Cost:** None. The venue is unchanged, so half of an even number of reporters can lower a price.

**Test:** `any_number_of_honest_reporters_may_follow_a_move_in_turn` and `a_price_outside_four_evenly_split_reports_is_found` in the audit's `reports.rs`.

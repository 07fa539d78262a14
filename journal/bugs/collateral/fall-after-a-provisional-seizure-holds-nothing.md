# A fall that is reported after a provisional seizure holds no units

**Found by.** An independent test of version 5's money rules. The fund loses the same in 0.3.0.

**How it showed.** A trader with no position owed $4,000 on 1,000 FERRO at $100. FERRO's feed was old as the lien lapsed, so about 42 were seized provisionally. Two seconds later the feed
reported $5, at which the lien still covered the debt. The link stayed fresh, and the operators confirmed the price after the lien had expired. 958 FERRO went home, and $3,856 was bad debt.
No feed need die: with $40 reported at the lapse and $5 after it, $3,552 was bad debt in one run.

**Cause.** Units are held only as a seizure is planned, in `seizure_during_fall`. When a lower report comes, nothing adds to the provisional record from the sealed rest of the claim.

**Fix.** An account's review holds more from its sealed claims when the reported price leaves its confirmed provisional seizures short. Its records then share the paid units and cash
by what each holds, so no stored layout changes. Splitting each record for each report was rejected, since their number would double every time.

**Cost.** Up to twice the units that the report needs are held. Each further hold skips one seizure id, and waits for earlier results, so it has less than a window to land.

**Test.** `a_fall_that_is_reported_after_a_provisional_seizure_holds_units` and the two after it in the venue's `overlapping_doubts.rs`, and the search's `falls_that_are_reported_late_stay_within_the_bounds`.

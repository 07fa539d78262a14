# A write-down took the margin that a last seizure had kept

**Found by.** An independent test of liens near expiry.

**How it showed.** A halted long that never had a gain was written down by $1,879 for a fall in FERRO, and 1,879 more of its SALT were seized to replace that.

**Cause.** Every positive balance counted as a gain.

**Fix.** From version 5 the venue records what last seizures raise beyond a debt. A write-down takes all gains first, and that cash only for what is left.
Sparing it altogether would leave a deficit for later winners to pay.

**Cost.** One stored sum for each such account. Cash that was raised under version 4 still counts as a gain. No view shows the sums, so an audit that starts from an exported or saved state checks the shares less exactly.

**Test.** `the_margin_that_a_last_seizure_kept_is_no_gain` and the two after it, and the audit's `losses.rs`.

# A suspect mark in an empty market put an old deficit on a newcomer

**Found by.** An independent test of version 5's money rules. [Making write-downs wait for prices](write-down-charges-yesterdays-winner.md) caused it, and no release had it.

**How it showed.** SOL, which nobody held, was quoted in the wrong unit while the pool's FERRO fell by 40%. A deficit of $74,899 was not written down until SOL was corrected.
A trader who had joined meanwhile, and won nothing, gave $2,888.

**Cause.** A write-down waited for every suspect mark, while trading and settlement went on.

**Fix.** It waits only for those of markets with open interest. No other can change who has gains.

**Cost.** None.

**Test.** `a_suspect_mark_that_nobody_holds_delays_no_write_down` in the venue's `overlapping_doubts.rs`.

**Later.** One contract in that market still delayed write-downs without end. The wait is now at most 80 s, and [no loser is charged](write-down-goes-by-a-dead-mark.md) after it.
`a_suspect_mark_that_could_change_little_delays_no_write_down` shows that.

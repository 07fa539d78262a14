# Two restores gave one id to two entries

**Found by** an independent test of the history.

**How it showed.** A gateway with a slow clock was restored twice from one backup while the venue was down.

**Cause.** Both starts numbered from the backup's last stamp.

**Fix.** If neither clock is past the last stamp and id stored, numbering skips ahead of those by the gateway's time within the hour.

**Cost.** Each such start may put ids up to an hour further ahead of the time. With no right clock, a repeat is unlikely but possible: about one chance in 2 billion for each entry served.

**Test.** `two_restores_with_a_slow_clock_and_a_silent_venue_give_out_different_ids` in `crates/access/history/tests/history`.

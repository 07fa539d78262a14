# A held venue showed the backup's mark as fresh

**Found by.** Two independent checks of the core, one on 708256d and one on version 3.

**How it showed.** The mark stayed at 200 with no doubt while all reporters said 240. A stop at 220 then sold a whole
position when the hold ended.

**Cause.** Reports are judged during a pause, but the mark does not move. Doubt went by the reports alone.

**Fix.** A price that the reporters have left is `old` during a hold. In a shorter pause it stays in doubt if it was.

**Cost.** Such a market takes no orders during the hold. Cancels go on.

**What failed on the way.** The test `a_restored_venue_moves_no_mark_and_no_money_while_it_is_held` expected no `doubt`
event, and now expects that one.

**Test.** `a_mark_that_the_reporters_have_left_is_old_and_fires_no_stop`.

# Four reporters gave no price in a fast market

**Found by.** The independent check of the money rules, script `money/even-reporters-no-price`.

**How it showed.** Reports of 210, 211, 214 and 215 left the mark `old`.

**Cause.** The test for silent reporters ran even when none was silent.

**Fix.** With all heard, the lower of the middle two is taken.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `four_reporters_give_the_lower_of_their_middle_two`.

# A sweep made a hedger pay while a winner kept its gain

**Found by.** The independent check of the money rules, script `money/hedger-pays-before-winner`.

**How it showed.** A fully hedged short lost $8,993 while another stayed $15,000 up.

**Cause.** A contract was taken to cost its holder the whole move, and what the holder had realised in the sweep was
forgotten.

**Fix.** It costs the distance from the anchor to the mark, and the sweep remembers what each holder has realised.

**Cost.** The sweep stores a figure for each holder that it closes, until it ends.

**What failed on the way.** Nothing.

**Test.** `a_partly_hedged_winner_gives_all_that_it_can_before_a_hedger_pays`.

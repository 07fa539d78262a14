# A write-down went by the mark of a halted market or a dead feed

**Found by.** A reading of the rules for write-downs.

**How it showed.** A long that had since lost was written down, and the winner was not.

**Cause.** Gains were taken at the last accepted marks.

**Fix.** Shares still are, but nobody gives more than its balance at the worse values, or at the reported price in a halt. An old mark is first waited for, up to 80 s.
A write-down that leaves such gains takes no proceeds of last seizures. The search found that the first version did.
Waiting without end leaves the deficit to newcomers. Sharing by sure gains alone would put a whole deficit on the few who hold nothing in doubt.

**Cost.** What cannot be taken falls on later write-downs, so in a long doubt other winners and newcomers bear more.

**Test.** `a_write_down_charges_no_loser_in_a_market_whose_feed_is_dead` and the two after it.

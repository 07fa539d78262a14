# One halted position kept others open with nothing locked

**Found by.** The independent check of special states that meet, script `money2/halt-keeps-open-market-unbacked`.

**How it showed.** $10,000 of halted ETH kept $80,000 of SOL open past expiry.

**Cause.** The gap was given the whole value of positions in doubt, though it leaves out gains.

**Fix.** Such positions can make up only the account's net unrealised loss.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_halted_position_shelters_no_other_from_a_lapse`.

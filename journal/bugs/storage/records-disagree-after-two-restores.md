# Records of the venue disagree after two restores

**Found by** the simulator's seed 7100213 at `6e4fec3e`, one of two that failed among about 220 new ones.

**How it showed.** After two restores, the audit was given a record of the venue's block 185, which the chain that it had read skips. An observer had just set aside its records after block 186, as those that a restore gave up.

**Cause.** Not traced. The observer may have kept a lost block's record. It is not known whether earlier code does the same.

**Still open.** No fix has been tried.

**Test.** `records_agree_after_two_restores` is expected to fail. A seed repeats only with the same code.

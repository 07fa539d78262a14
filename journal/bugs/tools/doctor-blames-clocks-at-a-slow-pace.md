# `doctor` reported `clock_skew` for true clocks if `pace` was over 3 s

**Found by:** the independent check of clients and tools, script `doctor-blames-clocks-at-a-slow-pace`.

**How it showed:** The finding came and went on an idle ledger whose clock was right.

**Cause:** It took the last block's stamp for the ledger's present time.

**Fix:** It allows for a block that is a pace old.

**Cost:** A clock that is behind is found only once it is a pace further behind.

**What failed on the way:** Nothing.

**Test:** `the_wait_for_a_slow_ledgers_next_block_is_no_clock_error` in `doctor`.

# A gateway with a slow clock could reuse history ids

**Found by** a review of the gateway.

**How it showed.** A history that began again with its clock an hour behind numbered its entries below those of the one before it.

**Cause.** Ids started at the machine's time alone.

**Fix.** They start at the later of that and the venue's time.

**Cost.** While the venue is down, a history starts to store 2 s later. A slow clock then has only the last stored stamp to correct it.

**Test.** `a_history_that_begins_again_with_a_slow_clock_gives_out_only_later_ids` in `crates/tidewater/tests/tidewater/gateway/clocks.rs`.

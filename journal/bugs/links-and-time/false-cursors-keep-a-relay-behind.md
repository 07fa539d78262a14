# Strangers with false cursors kept a relay from catching up

**Found by.** The independent check of the fixes to clients and tools.

**How it showed.** A thousand requests for proofs from cursors that were on no lane kept an honest relay that was behind waiting for its turn.

**Cause.** A gap in [the fix](../gateways-and-feeds/strangers-shut-relays-out-of-a-gateway.md) that has relays take turns. Each false cursor used up a whole turn, in the same queue.

**Fix.** Cursors that are not known to be on their lane take turns apart.

**Cost.** Those that are have three quarters of the streams that they had.

**What failed on the way.** Nothing.

**Test.** `so_do_strangers_who_ask_again_each_time_that_they_are_refused`.

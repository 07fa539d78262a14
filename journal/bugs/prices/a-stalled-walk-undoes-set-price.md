# A stalled walk undoes `set-price`

**Found by.** CI, where `every_command_of_the_tutorial_runs` failed once on a busy machine.

**How it showed.** After `set-price BTC 110000`, the tutorial's sale left no gain to pay out. That run's prices were not kept. Pausing the oracle for 1.3 s around `set-price` put the old price back in one of 50 tries.

**Cause.** The walk reads the venue's prices, and reports a step from them. If it stalled in between, its report came after `set-price` had looked once and returned.

**Fix.** `set-price` returns once the price has moved a little from the new one, which shows that the walk has read it. A price that does not move must stand for 5 s.

**Cost.** It takes 5 s for a stablecoin, or with no oracle. A walk that stalls for longer than that can still undo it.

**Test.** `a_price_is_set_only_once_the_walk_goes_on_from_it_or_it_has_long_stood`.

# The venue kept shedding after an overload had ended

**Found by:** `cascade`, which served 59 to 87% of its orders while execution was a third busy.

**How it showed:** Once some closes had been shed, a load that was served with ease before was shed for 20 s or more.

**Cause:** A cancel looked at up to 4,096 of its signer's shed orders, and paid a step for every 16 that it spared. A shed close
is kept until its deadline, and a cancel of another order spares it. So each cancel of a busy trader cost up to 256 steps.
Execution never ran those steps, so the governor could not learn that they were free. Blocks filled, and more closes were shed.
Gateways and the Rust client made the same scan.

**Fix:** `client/src/overtaking/shed_orders.rs` serves all three. It stores an order once, and indexes a close under each of its
names and its deadline. A cancel looks only at orders that open risk, closes that it names, and closes that have expired.
It still pays for an order that it names and spares, which takes a resent cancel or a gateway that invents orders.

A copy of the close under each name was tried first. It cured the shedding, but a close was then revoked once for each name,
and copies under names that nobody cancelled never expired.

**Test:** `a_load_that_was_served_before_an_overload_is_served_after_it`, and the unit tests of `shed_orders.rs`.

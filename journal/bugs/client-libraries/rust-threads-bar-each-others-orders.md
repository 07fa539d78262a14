# Rust's threads barred each other's orders

**Found by** an independent test of the clients.

**How it showed.** Four tasks that shared a `Trader` had up to 156 of 6,000 quotes, and 61 of 2,000 stops, refused as `overloaded` by an idle venue.

**Cause.** A call took its count, signed, and only then took its place, so another thread's cancel could pass it with a higher count.

**Fix.** [One line for each signer](../../one-line-for-each-signer.md) gives the count and the place in one step.

**Tests.** `counts_rise_in_the_order_of_the_outbox_on_any_number_of_threads`.

# Proofs take over two seconds behind a large backlog (open)

**Found by** the drill `lagging-relays`, and the independent review of known limits (W1).

**How it showed.** At full size on a slow host, `proof_p99` was 3.47 s at `708256d`, and 4.15 s later.

**Cause.** The drain is over two seconds of the venue's one thread. A backlog has no larger a share of it than orders, and a receiver joined only the proofs of one read, which is one TLS record.

**Fix.** In part. A receiver reads all that has arrived before it joins, and orders and cuts give way to a large backlog for a few seconds. Nine runs of builds with all three took 1.68 to 3.21 s, and two passed.

**Cost.** `order_p99` in that scenario rose from about 0.1 s to between 0.2 and 1.8 s. A replica that restarts during a drain has up to 3 s more to execute.

**What failed on the way.** Larger weights for a backlog gave 2.23 s. Larger ones still, with the earliest arrival first, gave 2.82 and 2.39 s, and an `order_p99` of 2.9 and 1.7 s. [The traces](../draining-a-backlog.md) have the rest.

**Test.** `proofs_that_arrive_together_are_logged_under_few_certificates`, `a_large_backlog_lands_within_two_seconds_beside_a_flood_of_orders` and `a_drain_puts_cuts_off_for_three_seconds_at_most`. What is left shows only in the drill at full size, so no test is expected to fail.

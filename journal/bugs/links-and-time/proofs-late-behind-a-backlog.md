# Proofs take over two seconds behind a large backlog (open)

**Found by** the drill `lagging-relays`, and the independent review of known limits (W1).

**How it shows.** At full size on a slow host, `proof_p99` was 3.47 s at `708256d`. It is now 2.5 to 3.2 s in three runs, and was 2.0 to 2.9 s in four on other machines, before [seizures ceased to put cuts off](../storage/a-crash-put-every-cut-off.md). `short-stall` and `ten-minute-stall` pass.

**Cause.** A link's messages are applied in order, and the drain is about 3 s of the venue's one thread. Half a million seizures reach the collateral ledgers at once. Their results are new proofs,
and wait behind a minute of locks and releases, and behind each other.

**Fix.** In part. A receiver reads all that has arrived before it joins proofs. Orders and cuts give way to a large backlog for a few seconds. An extension moves a lien's unconfirmed seizures together,
which halves the cost of those locks. Every second turn of the backlogs goes to the oldest.

**Cost.** `order_p99` in that scenario rose from about 0.1 s to between 1.1 and 2.4 s. A replica that restarts during a drain has up to 3 s more to execute. A link with a young backlog may get half of its equal share.

**What failed on the way.** Four attempts: longer joins, larger weights, giving way, and cheaper messages with the oldest first. None was enough by itself, nor are they together. Skipping the review after a result gained nothing that showed.
[The traces](../../draining-a-backlog.md) have each, and what is left to try.

**Test, expected to fail.** `a_new_proof_lands_within_two_seconds_behind_a_backlog_like_that_of_lagging_relays`, in simulated time. It gives each message a fixed cost, so it shows the wait in the lane, and only the drill can show that messages have become cheap enough.

**Tests of what is kept.** `proofs_that_arrive_together_are_logged_under_few_certificates`, `a_large_backlog_lands_within_two_seconds_beside_a_flood_of_orders`, `a_drain_puts_cuts_off_for_three_seconds_at_most` and
`the_oldest_backlog_gets_every_second_turn_and_all_share_the_rest`. Moving seizures together changes no result, which the corpus shows.

**At a quarter of the size,** on 32 cores with a load average of over 100, `proof_p99` was 0.93 s in one run at `53230149`.

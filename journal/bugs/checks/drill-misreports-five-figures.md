# A drill misreported five figures

**Found by** reviews of full-size runs.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `proof_p99` was 6.1 s beside locks of 78 ms | A commit was timed when its whole record had arrived. The audit already had its own thread, so the stream of records is what can lag. That run was not reproduced | A thread asks each leader for its status every 20 ms, and the first news of a block counts | `a_commit_is_timed_by_the_first_news_of_it` |
| A shed cancel looked fast | Any answer ended its wait | `cancels_served`. A trader that is being shed sends its cancels apart | `a_trader_that_is_shed_sends_its_cancels_apart`, `what_was_shed_is_left_out_only_where_the_scenario_expects_shedding` |
| `rtt = "2ms"` gave 4 ms | Tokio's timer rounds each hop up | A timerfd for each direction | `a_short_round_trip_is_not_rounded_up_to_milliseconds` |
| A late feed showed as `venue_block` | A lock first seen in a snapshot took the snapshot's stamp | Its block is looked up in the records | `the_wait_for_a_snapshot_is_the_feeds` |
| `seizure_max` left out the minute in which a price was suspect | It began at the block that accepted the price | It begins at the first report that was held back, for bankrupt accounts too. In a slide that goes on meanwhile, that errs toward slow | `a_seizure_is_timed_from_when_its_suspect_price_was_first_reported` |

The drill's traders also had options of their own: no resends when shed, a 45 s deadline for liens, and trust in gateways. They now use the client's defaults,
so a queue that moves to the client or the gateway shows in the figures.

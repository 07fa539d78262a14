# Books and balances went back in time after a failover

Found by an independent test of failovers.

**How it showed.** At a gateway that lagged, a bot saw again an offer that it had just bought.

**Cause.** A resumed `depth` or `margin` feed got the gateway's last look, however old.

**Fix.** The gateway holds a resumed reader until it has a look that is as recent, or that began after the reader came. For older gateways, Python also passes over a snapshot from before its last item, unless its term is later.

**Cost.** The first snapshot after a failover can take a second longer.

**Test.** `a_resumed_reader_gets_nothing_older_than_it_has_seen` and `test_a_feed_goes_back_in_time_only_with_a_restore`.

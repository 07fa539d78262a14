# A full disk stopped `--history-keep`

**Found by** an independent test of the operator's tools.

**How it showed.** Backed-up segments stayed at twice their age, so the disk was never freed.

**Cause.** The last stored stamp stood for the venue's clock, and nothing could be stored.

**Fix.** Retention uses the newest stamp that the gateway has heard from the venue.

**Cost.** A history that is far behind drops old segments before it has caught up.

**Test.** `old_segments_are_dropped_while_nothing_can_be_stored` in `crates/tidewater/tests/tidewater/gateway/clocks.rs`.

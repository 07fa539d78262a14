# A change of the venue's leader cancelled the book

**Found by.** The independent check of links, script `links/failover-wipes-book`, and the check of clients' records,
script `record/failover-wipes-the-book`.

**How it showed.** A stop or a breach in a new leader's first blocks cancelled every bid in the band as `link_stale`,
and a solvent short was deleveraged.

**Cause.** Every link is stale until it echoes the new term. The leader held traders' commands for that, but not the
venue's own orders.

**Fix.** A link that was fresh before a new term, or before a gap in blocks, is awaited for `stale_after`. Forced
closes, drops, stops, calls and repayments wait, and an order stops at such a maker without cancelling it.

**Cost.** Liquidations wait one round trip of the links, and 2 s if a link dies at that moment. One awaited bid refuses
sellers with `link_stale` meanwhile.

**What failed on the way.** The first design awaited a link only while its old echo was under `stale_after` old. That
stores nothing, but leaves the bug after any election or restart of about 2 s or more, so the venue keeps a timer.

**Test.** `failovers.rs` in the venue's tests.

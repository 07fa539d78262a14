# Feeds stayed on a follower whose uplink was slow

**Found by:** a stress test that capped one follower at 60% of what a gateway needed.

**How it showed:** After 30 s a trader's feed was 15.6 s late, with no error, and a history was 11 to 16 s behind. Three other followers were idle.

**Cause:** Followers were compared on idle connections, where a mark waits behind nothing. A gateway also took any update, however old, as a sign of health.

**Fix:** The connection in use is asked for a mark too, whether it carries feeds, records, proofs or queries. If that takes over 100 ms, the connection is as late as the newest block
that it has delivered. A gateway whose updates stay 3 s late ends the feed with `unavailable`. A client of a gateway reconnects once a mark has waited behind other answers for 3 s.
Python then tries its next gateway, and raises `Unreachable` if one is late twice in a minute.

**Cost:** One more mark in each comparison.

**What failed on the way:** On paper, the mark's delay alone would move a reader that is itself slow, such as a history that is catching up, twice a second. So a delay counts only while
the client has read all that has arrived. A slow link at the client's own end looks the same at every follower, and each move restarts a large snapshot. So a new connection has 2 s of grace,
which doubles each time that all followers have been tried.

**Test:** `feeds/backlogs.rs` in the replica crate, and `test_late_feeds.py`.

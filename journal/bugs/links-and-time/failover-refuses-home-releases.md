# A change of leader refused home releases

**Found by.** The independent check of links, script `links/failover-refuses-home-release`, and script
`record/failover-refuses-home-releases`.

**How it showed.** Well-covered releases that were asked on the lien's ledger came back as `link_stale`.

**Cause.** They ran on arrival, before the links had echoed the new term.

**Fix.** While a link is awaited they wait in the venue's state, and then run in order. Their deadlines are checked
again.

**Cost.** They take up to `stale_after` longer. Past 10,000 waiting, the oldest are judged at once, as before.

**What failed on the way.** Holding their proofs at the leader was designed and dropped. It would hold back top-ups too,
and could not wait for one slow link without making the others stale.

**Test.** `home_releases_wait_for_every_link_and_run_in_order_within_their_deadlines`.

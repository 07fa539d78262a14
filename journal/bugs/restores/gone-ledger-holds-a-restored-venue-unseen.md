# `status` passed while a gone ledger's link kept a restored venue paused

**Found by:** the independent check of clients and tools.

**How it showed:** With every other link repaired, the venue stayed paused. `status` showed the link as `retired` and exited with 0, and `doctor` named no link.

**Cause:** Once a retired ledger had nothing left, the tools ignored every state of its link. A restore freezes that link too, and the venue waits for it.

**Fix:** Such a link is ignored only if no restore or repair has left it unfinished. `doctor` names it, and the `suspend-link` that ends the wait.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_restored_venue_is_unhealthy_until_a_gone_ledgers_link_is_abandoned` in `tidewater`, and
`a_gone_ledgers_link_is_named_while_it_keeps_a_restored_venue_paused` in `doctor`.

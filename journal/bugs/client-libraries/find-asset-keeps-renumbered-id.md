# The Rust client found an asset by an id that had gone to another

**Found by:** reading the client, after `operators/markets_renumbered`.

**How it showed:** After both ledgers were restored and SILVER was listed, `find_asset` still gave GOLD, with SILVER's id.

**Cause:** A name that had been found once was never looked up again.

**Fix:** For an asset from after the founding, `find_asset` compares what it knows with that ledger's supply, and asks three replicas if
they differ.

**Cost:** One query for each such call.

**What failed on the way:** Commands take ids and not names, so an id that a program keeps needed
[a fix of its own](kept-number-signed-after-a-restore.md).

**Test:** `a_running_client_does_not_find_an_asset_by_a_number_that_has_gone_to_another`.

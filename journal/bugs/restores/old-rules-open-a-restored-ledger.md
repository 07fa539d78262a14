# A backup of older rules opened by itself, or could not be repaired

**Found by:** independent tests of restores and of the operators' tools.

**How it showed:** A ledger was restored from a backup of version 5. Before its operators activated version 6, an owner moved units that had been redeemed, and old commands repaired and opened a venue early. After an override with two machines dead, the activation was refused for lack of those two, and the repair for lack of the activation.

**Cause:** Only version 6 closes a restored ledger, and activating it was a manual step that needed all five replicas.

**Fix:** The leader of a restored ledger moves it to version 6 by itself, one version a block, once two peers have answered. Every release that can run beside this one has that version. The blocks before then run the old rules, which hold transfers for twice `stale_after`.

**What was not chosen:** A leader that refuses transfers and repairs under the old rules would still leave three replicas with no way on. Running the restore's own block under version 6 would skip what each version does in its first block.

**Test:** `a_restored_ledger_of_older_rules_is_closed_with_no_proposal_and_three_replicas`.

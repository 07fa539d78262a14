# `operator restore` did not refuse a running ledger whose replicas had moved

**Found by:** the independent check of clients and tools, script `restore-misses-a-running-ledger-that-moved`.

**How it showed:** Four seats had been replaced, and the fifth machine still had the founding file. It was restored by mistake and joined, so the healthy ledger counted as restored and its link froze.

**Cause:** The command looked for a leader only at the addresses in the file.

**Fix:** It then reads the notices at every linked ledger, and looks at those addresses too.

**Cost:** A few seconds more if a linked ledger's machines are silent.

**What failed on the way:** The first fix asked one linked ledger, chosen at random, which might be off. The independent attempt to break it found that, with script
`restore-of-the-venue-asks-one-random-ledger`.

**Test:** `the_leader_is_replaced_by_a_machine_with_a_new_address_and_keys` in `tidewater`, and
`one_search_finds_a_venue_that_has_moved_although_most_linked_ledgers_are_off` in `replica`.

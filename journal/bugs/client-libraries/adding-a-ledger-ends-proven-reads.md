# Adding a ledger after a repair ended proven reads of the venue

**Found by** an independent test of the operators' tools.

**How it showed.** With a file from before the addition, every proven read of the venue failed.

**Cause.** The venue sent the lineage of the link with the lowest lane epoch. That was the added link, whose first keys only a newer file has.

**Fix.** It prefers a lineage that starts from the founding keys or from a signed repair. Lineages are outside the hashed state, so this holds under version 4 too. That lineage may begin after the keys that a dark ledger still has, so such a ledger now confirms nothing, where it called them retired.

**Cost.** A forgery that only such a ledger contradicts is `unproven`, and no longer `not_genuine`.

**Test.** `the_founding_file_serves_after_a_repair_and_an_added_ledger`, `an_added_ledger_that_has_missed_every_repair_calls_no_keys_retired` and `test_a_dark_ledger_may_have_keys_from_before_another_links_repair`.

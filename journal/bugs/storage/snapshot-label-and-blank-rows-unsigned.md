# Parts of a snapshot were outside its signatures

**Found by** a reading of the project's own list of limits (J16).

**How it showed.** By reading. A peer could name other voters in a snapshot's label, or add blank accounts to its end, under a true hash.

**Cause.** Nobody signs the label, and the hash leaves out blank rows at a table's end, though the venue's rules read how many accounts there are.

**Fix.** A label is refused unless the five seats vote. From version 3 the hash covers the length of the accounts' table.

**Cost.** Four bytes in each cut.

**What failed on the way.** Nothing.

**Test.** `a_label_with_other_voters_fits_no_snapshot` in the consensus crate, and `blank_rows_that_the_rules_count_change_the_hash` in the ledger crate.

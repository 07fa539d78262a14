# The fund's statement for a range had no fees

**Found by:** the independent check of the history, script `history/fund-range-statement`.

**How it showed:** A range in which the fund went from 10,006 to 10,018 opened and closed with 10,000. So did its statement while the venue was
silent.

**Cause:** Fees are events of the traders who pay them. The fund's statement made them up only at its next entry, or from the venue's answer.

**Fix:** The history stores the fund's fees by block, and a statement takes them in at both ends of its range. Released files gain them when they are
converted.

**Cost:** About 80 bytes for each block with a fee.

**What failed on the way:** Entries in the fund's own list would not do: those of a released file could not be put in order.

**Test:** `each_range_of_the_funds_statement_has_its_own_fees` in `history`.

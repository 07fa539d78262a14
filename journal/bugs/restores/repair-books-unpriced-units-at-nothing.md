# A repair booked a forgotten ledger's seizures at $0

**Found by:** the independent check of known faults, script `known/j3-forgotten-ledger`.

**How it showed:** With a plan written by hand, a debtor got nothing for 41 GOLD that had been seized. With the asset not listed,
the statement was said to agree.

**Cause:** Only `plan-repair` checked for a price. The venue skipped the totals of an unlisted asset, and took no price for a
price of zero.

**Fix:** From version 3 the venue lists such differences and refuses the statement. The pool of an unlisted asset, which a
statement also dropped, now waits for its listing.

**Cost:** A link stays frozen until the asset is listed under its old number and has a price.

**What failed on the way:** Nothing.

**Test:** `a_statement_that_the_venue_cannot_value_is_refused` and
`the_pool_of_an_asset_that_is_listed_after_the_repair_is_counted_then` in crates/rules/venues/tests/repair.

# An order that had filled was forgotten after seven days

**Found by:** the independent check of leads, script `leads/traded-order-is-forgotten`.

**How it showed:** An order that ended while the history read summaries was `unknown`, was missing from the traded orders, and later was
`no_such_order`.

**Cause:** Orders of unknown status expired whether or not they had traded, and only orders whose end was seen were listed.

**Fix:** An order that traded never expires. The routes ask the venue whether it is still open, and if not they list it, as `filled` if its fills add
up to its size.

**Cost:** Each such order stays in memory, at about 300 bytes. Listing that account's finished orders asks the venue.

**What failed on the way:** Ending the order as soon as its fills add up is wrong, since summaries hide an amendment that made it larger.

**Test:** `an_order_that_traded_and_ended_in_summaries_is_kept_and_listed` in `history`.

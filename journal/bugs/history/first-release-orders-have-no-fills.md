# An order that traded under the first release had no fills

**Found by:** the independent check of clients and tools, in two upgrades from ebb9798.

**How it showed:** An order that traded before the upgrade and was cancelled after it had `filled` 0, though its fills were in the statement. Lists of orders
and of funding rates began at the upgrade, and did not say so.

**Cause:** Format 1 kept no orders. Only the conversion from format 2 filed fills whose order was not seen, and only those from summaries.

**Fix:** Both conversions file every such fill. The blocks of format 1 are `summarised`, and are a gap in the list of funding rates.

**Cost:** The conversion holds about 100 bytes of memory for each order that traded, and adds a row for each fill. A file that began in format 2 under version 1
of the rules cannot be told from one that was converted to it, so it names the blocks before its first funding rate too.

**What failed on the way:** Nothing.

**Test:** `an_order_that_traded_under_format_1_has_its_fills_and_the_lists_name_what_it_did_not_keep` in `history`.

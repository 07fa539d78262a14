# The Python client stayed with a gateway that had lost its ledgers

**Found by:** the independent check of the clients, script `clients/client-stays-with-cut-off-gateway`.

**How it showed:** Liens were not renewed and a filled order was `open`, though a second gateway was well.

**Cause:** Partial answers came as 200 within the time that the client waits, and nothing marked them or read the marks.

**Fix:** The gateway refuses or marks them. The client takes a marked answer only after it has tried every gateway, and never for `fills` or
`finished_orders`.

**Cost:** While a ledger is down, `collateral` and `history` ask each gateway once. `fills` and `finished_orders` raise `Unreachable` while
the venue is down.

**What failed on the way:** Nothing.

**Test:** `test_an_answer_without_a_ledger_is_taken_only_if_no_gateway_has_a_whole_one` and
`test_fills_never_come_from_a_gateway_that_cannot_hear_the_venue`.

# A gateway could make Python call a filled order refused, by adding a field

**Found by:** the independent check of clients and tools, script `gateway-adds-a-refusal-to-a-filled-order`.

**How it showed:** A true `placed` result with a field `refusal` raised `Refused`, and no replica was asked. An answer that could not be read raised
`ValueError`, which CCXT calls `BadRequest`.

**Cause:** The check went by the result's `type`, and the caller by its fields. Answers were parsed only after the command counted as settled.

**Fix:** An answer that does not fit its command is no answer. The same bytes are sent again, and the outcome is unknown if no better one comes.

**Cost:** Each answer is parsed twice.

**What failed on the way:** Nothing.

**Test:** `test_an_answer_that_does_not_fit_its_command_settles_nothing`.

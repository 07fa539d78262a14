# A malformed answer raised Python's own errors

Found by reading the client for answers that could crash it.

**How it showed.** One wrong field in a read or a feed raised `ValidationError`, `KeyError` or `TypeError`, and no other gateway was asked.

**Cause.** Answers were parsed after the transport had accepted them.

**Fix.** They are parsed within the attempt, and one that cannot be read counts as no answer. CCXT raises `BadResponse` for figures that it cannot convert.

**Cost.** At an only gateway, the error comes after the patience.

**Test.** `test_one_wrong_field_crashes_no_call` and `test_a_feed_leaves_a_gateway_whose_messages_cannot_be_read`.

# Python called a payment that it never sent unknown

Found by an independent test of failovers.

**How it showed.** While every gateway refused connections, a transfer and its resend both raised `OutcomeUnknown`.

**Cause.** A copy counted as sent before there was a connection.

**Fix.** One whose connection never opened does not count.

**Cost.** None.

**Test.** `test_a_payment_that_found_no_connection_is_refused`.

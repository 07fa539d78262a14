# A `Decimal` hung a Python call for good

**Found by** an independent test of the clients.

**How it showed.** While its gateway restarted, `execute` with a `Decimal` amount never returned, and `close` hung too.

**Cause.** HTTP used another encoder than the socket, and its `TypeError` ended the outbox's task with nobody told.

**Fix.** HTTP posts what the socket would, and a failure of that task ends every waiting command.

**Tests.** `test_a_decimal_is_sent_by_http_as_it_is_on_a_socket`.

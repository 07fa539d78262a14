# In an outage, Python took every file and dropped cancels

**Found by** an independent test of the clients, and an independent test of limits.

**How it showed.** A bot that kept sending had 1,024 files open. After an outage of 3.5 s, 11 of 12 cancels were refused unsent, with 6 s of their deadlines left.

**Cause.** After a second, each waiting call made the read for itself. The first to succeed, often an expired order, then dropped all the calls before it.

**Fix.** One task makes each read and wakes all who wait. An order that opens risk drops no earlier call.

**Tests.** `test_orders_that_expire_in_an_outage_share_one_read_and_drop_no_cancel`.

# `tidewater account` aborted if the next settlement was after the year 9999

**Found by.** The independent check under stress, script `stress/long-settlement-aborts-account`.

**How it showed.** With `settlement_interval=10000y` it ended with SIGABRT for every debtor.

**Cause.** Such a time could not be formatted.

**Fix.** The one formatter of stamps writes it as a number, since the fix in [duration-ends-gateway](../gateways-and-feeds/duration-ends-gateway.md).

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `every_stamp_can_be_written_and_read_back`.

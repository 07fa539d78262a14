# CCXT's `has` lacked `cancelAllOrdersAfter`

**Cause.** `has` was built from the keys of CCXT's base class, which lacks that one. A bot that checked first set no switch.

**Fix.** It is built from the calls that are written here.

**Test.** `test_every_call_that_is_written_is_advertised`.

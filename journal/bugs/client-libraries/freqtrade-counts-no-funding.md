# Freqtrade's backtests and dry runs counted no funding

**Cause.** Freqtrade keeps only the payments whose minute is the start of an hourly mark candle. The venue pays at whatever minute its founding and outages give.

**Fix.** The adapter sums each hour's rates, and dates the sum at the hour's start. CCXT's own list keeps the true times.

**What was rejected.** Dating it at the hour's end. That candle does not exist yet, so a dry run would miss the latest payment.

**Cost.** A trade that opens or closes within an hour may count that hour's payment wrongly, either way.

**Test.** `test_a_dry_run_counts_every_payment_whatever_its_minute`.

# A short reserve stops hourly funding

**Found by** an independent test of 0.5.0, script `halts/short-reserve-stops-hourly-funding`.

**How it showed.** A venue with one asset paid no funding while its reserve was short.

**Cause.** A settlement waited for an asset that is not in doubt, which was meant for doubts of seconds.

**Fix.** From version 7 a short reserve does not count for that.

**Test.** `funding_is_paid_while_every_asset_is_short`.

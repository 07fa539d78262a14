# Behind a proxy, a part of a statement passed for the whole

**Found by:** the independent check of reports, script `reports/statement-cut-short-behind-proxy`.

**How it showed:** With a proxy that asks in HTTP/1.0, a restart of the gateway left a short, valid CSV and exit status 0.

**Cause:** The only sign of failure was the missing last chunk, and HTTP/1.0 has no chunks.

**Fix:** Clients ask for a mark after the last line, and require it. Any other request in HTTP/1.0 gets a `Content-Length`.

**Cost:** For such a request the statement is made twice, and its first byte waits for the first time.

**What failed on the way:** Looking for the closing line is not enough: a statement may end with `cash` or go on from there, and the collateral
statement has one for each asset.

**Test:** `a_statement_that_a_proxy_cuts_short_does_not_pass_for_a_whole_one` in `tidewater`.

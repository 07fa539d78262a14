# A Python feed did not leave a gateway whose file lacked its ledger

**Found by.** The independent check of the fixes to clients and tools, script `feed-stays-at-a-gateway-with-an-old-file`.

**How it showed.** A feed raised `unknown_ledger`, though the second gateway had that ledger and calls went there.

**Cause.** A gap in [the fix for calls](../client-libraries/python-stays-at-a-faulty-gateway.md). Feeds had their own list of refusals that pass.

**Fix.** A feed tries the next gateway after a refusal that is about one gateway, and raises it once all have refused.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `test_a_feed_leaves_a_gateway_whose_file_lacks_its_ledger`.

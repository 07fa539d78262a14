# A long list did not fail over in Python

Found by an independent test of failovers.

**How it showed.** With its gateway killed after one page, `fills` raised `Unreachable`. Behind a load balancer it raised `invalid`.

**Cause.** Only the gateway that gave a page knows what its `next` means.

**Fix.** The list begins again at another gateway, and skips what it has given of each ledger.

**Cost.** The pages before the failover are read twice.

**Test.** `test_a_list_goes_on_at_another_gateway_with_no_gap_or_repeat`.

# With a short patience, Python never left a hung gateway

**Found by:** the independent check of the clients, script `clients/short-patience-never-fails-over`.

**How it showed:** Five cancels in a row failed at the hung gateway.

**Cause:** An attempt took 5 s, and the call gave up before it moved on.

**Fix:** It moves on first. While other gateways are untried, an attempt gets only its share of the patience, and at least a second.

**Cost:** None.

**What failed on the way:** At first a call could give up with every attempt cut short, so a slow route never answered. The last
attempt now always gets its 5 s.

**Test:** `test_a_hung_gateway_is_left_within_the_patience_even_for_a_statement`.

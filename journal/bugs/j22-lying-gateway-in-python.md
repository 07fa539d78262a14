# A gateway that lied could make a Python client pay twice

**Found by:** the project's own review, J22 in the list of known faults.

**How it showed:** By reading, and then in a test: a gateway passes a transfer on and calls it refused, so its client signs another.

**Cause:** Answers are not signed.

**Fix:** In part. With several gateways, a refused payment is sent unchanged to the others, and counts as refused only if one agrees. A lone
gateway is still believed, and so is any gateway about an order. Without the deployment file, ids still come from the gateway.

**Cost:** A refused payment takes a second request, and is an unknown outcome while no other gateway answers.

**What failed on the way:** Requiring the file would stop every program that follows the released docs without it. A full fix needs receipts
that replicas sign.

**Test:** `test_a_payment_counts_as_refused_only_if_a_second_gateway_agrees`. `test_a_lone_gateways_false_refusal_is_not_believed` is
expected to fail.

**Still open:** A false refusal of an order is believed. `test_a_false_refusal_of_an_order_is_not_believed` is expected to fail.

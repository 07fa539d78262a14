# With a short patience, Python gave up on a slow answer because its last gateway was down

**Found by:** a lead of an independent check, reproduced by the test below.

**How it showed:** With `patience=2`, three gateways and a silent ledger, `collateral` raised `Unreachable` although two gateways would have
answered.

**Cause:** That answer takes 2 s, and the first two gateways each had a share of 1 s. The one attempt of full length went to the third,
which failed at once.

**Fix:** A quick failure no longer uses up that attempt while a gateway that was cut short is left.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_a_slow_answer_is_not_given_up_because_the_last_gateway_is_down`.

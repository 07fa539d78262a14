# A gateway that lied could make a Python client pay or order twice

**Found by:** the project's own review, J22 in the list of known faults.

**How it showed:** By reading, and then in a test: a gateway passes a transfer or an order on and calls it refused, so its client signs
another.

**Cause:** Answers were not signed.

**Fix:** With the deployment file, such an answer counts only under [a replica's signature](j22-lying-gateway-in-rust.md). Without it, a
second gateway must agree, now for orders and locks too. CCXT raises `RequestTimeout` only once the deadline has passed, since its caller
then looks for the order.

**Cost:** Each such answer takes a second request. It is an unknown outcome if the file lists no replica that runs version 3 or, without the
file, while no other gateway answers.

**What failed on the way:** Requiring the file would stop every program that follows the released docs without it.

**Test:** python/tests/test_outcomes.py, `test_a_false_refusal_of_an_order_is_not_believed` and
`test_a_timeout_is_not_raised_while_the_order_can_still_run`.

**Later:** A client with no file and one gateway still believed it. No check can help there, since that gateway can show it a whole made-up deployment in which the
refusal is true. So such a refusal is now an unknown outcome, whose message asks for the file or for `trusts_gateway`. That costs a program with a remote gateway and
no file its refusals, until it has one of them. A gateway at `http://` is still believed: that is allowed only on the client's own machine, beside its key, and the
released tutorial needs it. The test is `test_a_lone_gateways_false_refusal_is_not_believed`.

**Last:** That gateway at `http://` could be a tunnel to someone else's, so it is no longer believed. Deleting the exception alone would have made every
refusal an unknown outcome for programs that use their own gateway with no file. So a gateway now leaves a link to its deployment file in its user's
state folder, and such a client checks replicas' signatures with the file of the deployment that it signed for. A tunnel leaves no link. The tests are
`test_a_lone_local_gateways_false_refusal_is_not_believed`, and test_outcomes.py with no `deployment`.

**Since then:** the client [checks a replica's signature on every answer](../../signed-answers-in-the-clients.md), and learns later names and ledgers that way. `test_outcomes.py` and `test_signed_answers.py` have replaced the tests above.

**Since signed answers,** a client needs the deployment, and `test_a_false_refusal_is_believed_only_on_trust` has replaced both tests of a lone gateway.

# Python called a new market unlisted

**Cause.** A client keeps names for a second. A market that another client had just looked up was not among them.

**Fix.** Before it refuses an id whose name differs from the kept one, it reads the names again.

**Test.** `test_a_market_that_another_client_has_just_found_is_not_called_unlisted`.

# Proven equity was twenty times too high in a doubt

Found by an independent test of proven reads.

**How it showed.** After a lock of an asset that was reported at a twentieth of its price, `proven_account` gave $80,009.80 and the venue $4,009.80. A gateway could also give the command line any credit down to 0.

**Cause.** The venue values units that are locked in a doubt at the reported price. A certified state has neither that price nor which units they are.

**Fix.** While a claim's asset is in doubt, Python states only the bounds of credit and equity, and `backing --account` states no credit. Rust's `proven_account` gives the lower bound, and a gateway can lower only that asset's part of an ordinary read.
Certifying the exact figure needs a new field, tree or kind of record. Released verifiers refuse each of those, so their keepers would stop in the very doubt that they are for.

**Cost.** The exact figure is not proven during a doubt, even for an account that locked nothing in it.

**Test.** `test_in_a_doubt_only_the_bounds_of_credit_and_equity_are_proven`, `in_a_doubt_no_more_equity_is_proven_than_the_venue_gives` and `only_the_credit_of_an_asset_in_doubt_is_in_doubt`.

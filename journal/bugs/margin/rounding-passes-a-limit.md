# Rounding to whole units passed a trader's limit

**Found by.** The independent check of special states that meet, script `money2/small-rules`, and script
`record/pay-debt-pays-more-than-asked`.

**How it showed.** A payout that accepted no cut lost $0.09, and a payment of at most $10 paid a little more.

**Cause.** The payout booked its remainder as a cut, and the payment rounded up.

**Fix.** The remainder stays in the account, and a limited payment rounds down.

**Cost.** A payout of all cash in a dear asset leaves a remainder, which a cheaper asset can pay.

**What failed on the way.** The random histories had reached a cut only through this rounding. They now also run without
deposits, and reach real cuts and write-downs.

**Test.** `what_a_payout_loses_to_rounding_stays_in_the_account`,
`a_payment_never_passes_its_limit_to_reach_a_whole_unit`.

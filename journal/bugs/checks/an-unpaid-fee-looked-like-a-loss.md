# An unpaid fee looked like a loss to the fund

**Found by** the money search with power cuts, at seed 2098, as a bad debt of about $3.50.

**Cause.** A trader's liens had expired in an outage, which left it with nothing. While liquidations waited, it closed at the mark, as anyone may, for a taker's fee of $4.05.
The fund booked that fee and bore the debt, so it lost nothing. The search's judges counted only the debt.

**Fix.** They excuse the fees of an account that was in breach, less any rebates.

**What was left.** The fund [paid a maker's rebate](../margin/fund-pays-a-rebate-out-of-an-unpaid-fee.md) out of such a fee.

**Test.** `the_histories_that_once_failed_pass`.

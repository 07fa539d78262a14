# A false number aborted the keeper

Found by an independent test of proven reads.

**How it showed.** A receipt for an empty lien, or an absurd price and haircut, ended `keeper run` with an overflow. The receipt ended `top-up` too.

**Cause.** Unchecked arithmetic on a gateway's numbers.

**Fix.** Those sums are checked, saturate or use 128 bits, and a price or haircut out of range gives no credit.

**Cost.** None.

**Test.** `a_receipt_for_less_than_was_added_aborts_nothing`.

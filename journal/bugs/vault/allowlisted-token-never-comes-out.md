# A token with an allowlist went in and never out

**Found by** an independent test of the vault. The vault held 10,000, was called 10,000 short, and refused withdrawals.

**Cause.** The trial transfer that detects a freeze went to an address that no issuer has admitted.

**Fix.** If that one fails, a transfer to the vault's other contract is tried too. That one alone would make a frozen float freeze the reserve.

**Test.** `a_token_with_an_allowlist_goes_in_and_out`.

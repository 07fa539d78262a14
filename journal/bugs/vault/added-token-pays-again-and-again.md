# An added token paid one withdrawal three times

**Found by** an independent test of the vault. The asset got its allowance before the token's first block, and a withdrawal of 100 paid 300.

**Cause.** Signers signed for any token in their file, but read a payment only from its token's first block on. So the slot was reported as unused, and the gate issued it again.

**Fix.** A payment is signed only once the gate has read its token's first block, and as an empty call before. Until then reports say that none of the asset is payable, so the gate issues no more slots for it.

**Test.** `a_token_pays_nothing_before_its_first_block`.

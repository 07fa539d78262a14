# A deposit in an orphaned block was credited

**Found by** an independent test of the vault, with a second backend that had stopped before a reorg. Three signers credited 5,000 that the chain lacked. With two, those saved a wrong digest and signed nothing again.

**Cause.** Signers asked for blocks by number, and linked each to its parent but none to the final block.

**Fix.** The [follower](../../following-the-chain.md) reaches every block from the final one, by hashes.

**Test.** `an_orphan_that_a_backend_still_has_is_not_credited`.

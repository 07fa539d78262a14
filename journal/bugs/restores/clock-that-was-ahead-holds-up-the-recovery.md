# A clock that was once ahead kept a vault's restored ledger closed

**Found by:** an independent test of restores.

**How it showed:** Three replicas' clocks had been a day ahead for five seconds. After a later restore the gate stayed in `reading` for a day, and no signer had a problem.

**Cause:** Signers waited for a block of the chain that was later than the restore's stamp, and a ledger's clock never goes back.

**Fix:** Each signer takes the earlier of that stamp and its own time when it first saw the restore, and reports `not_ready` while it waits. It compares that with its node's last final block, and no longer with the block that it reports. Signers' times differ, so they could otherwise disagree about one block for good.

**Test:** `a_ledgers_clock_that_is_ahead_does_not_hold_up_the_recovery`.

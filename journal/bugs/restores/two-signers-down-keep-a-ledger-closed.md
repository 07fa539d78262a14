# Two signers that were down kept a restored ledger closed

**Found by:** an independent test of restores.

**How it showed:** Two sites stayed down, and the other three replicas were overridden. Spending the gate's slots needed four signers, so the link could not be repaired, and the ledger could not be reopened.

**Cause:** The repair and the reopening waited for the gate, with no exception.

**Fix:** From version 7, `reopen-ledger --without-gate` lets the gate [recover on the open ledger](../../recovering-an-open-gate.md). It is not implied by `--abandon`, since a lost payment can still run until the slots are spent.

**Test:** `a_ledger_can_reopen_while_its_slots_cannot_be_spent_and_then_pays_nothing_until_they_are`.

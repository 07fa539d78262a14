# A mint from before a gate cannot be made again after a restore

**Found by** an independent test of restores.

**How it showed.** Units were minted against tokens at a custodian, the gate was set later, and the backup was from before both. `mint` was refused while the ledger was closed, and for good afterwards.

**Cause,** from reading. A closed ledger bars `mint`, the gate must be set before the repair, and a gated asset cannot be minted.

**Fix.** None: this is open. The manual has the custodian write a deposit for that owner instead.

# A backup from before a gate is restored with no warning while the observers are down

**Found by** an independent test of the fixes to restores.

**How it showed.** A trader had been paid 1,000, both observers were down, and `restore` of a backup with no gate said nothing of them. The payment was then a debt that nobody had accepted.

**Cause,** from reading. Silent observers count only if the backup or some observer shows a gate.

**Fix.** None: this is open. Refusing always would make every restore of a ledger with no gate wait for its observers, or need `--accept-debts 0`.

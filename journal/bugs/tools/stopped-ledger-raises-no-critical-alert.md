# A stopped ledger raised no critical alert

**Found by** an independent check of the operators' tools, as `stopped-ledger-raises-no-critical-alert`.

**How it showed.** A ledger that had a leader and executed no blocks raised only warnings.

**Cause.** The rules leave out a replica whose last block is old. With all five left out, the count of sound replicas was absent, and not zero.

**Fix.** Such a replica now counts as zero, and `TidewaterLedgerStopped` fires when none executes blocks.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a ledger that has a leader and executes nothing is critical` in deploy/alerts.test.yml.

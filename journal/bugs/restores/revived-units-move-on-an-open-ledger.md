# Units that were paid out could move again on a ledger that was reopened without its gate

**Found by** an independent test of the fixes to restores. The fix for [two signers that were down](two-signers-down-keep-a-ledger-closed.md) caused it, and it was never released.

**How it showed.** After a restore that accepted one debt, the operators reopened the ledger before its gate had read the log. The debtor got its units out in three ways: by a transfer while the gate was `unconfirmed`, by one of units that were minted before the gate, and by losing a revived lien to a second key at the venue. The reserve ended up to 2,500 short.

**Cause.** The open ledger held back only the free units of assets that the gate had credited, and only during `reading`.

**Fix.** A ledger reopens without its gate only once that has read the whole log, so that every payment which has run is a known debt. The exception is a gate whose assets have no supply, such as a vault that has yet to open.
Guarding each way out instead would have needed the venue to doubt the asset too, and the next way would have been missed as these were.

**Test.** `a_ledger_stays_closed_until_its_gate_has_read_of_every_lost_payment`. The test of a debt on an open ledger now has its lost payment run after the reopening, which is the way that remains.

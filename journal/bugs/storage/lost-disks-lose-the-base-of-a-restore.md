# Disks that are lost in turn after a restore cost the records since

**Found by** an independent test of the fixes to records, on real processes.

**How it showed.** With both observers stopped, the ledger was restored and its five replicas were wiped one at a time. Both observers then lacked every block from the restore to the first wiped replica's snapshot.

**Cause.** By reading: replicas copy each other's held entries, and not the base. An observer crosses a restore from that base.

**Fix.** None was tried. A replica could fetch an earlier base along with the entries.

**Test.** None.

# `doctor` blamed the network for a half-upgraded ledger

**Found by** an independent tester of the operators' tools, script `doctor-blames-ports-for-a-half-upgrade`.

**How it showed.** With two replicas left on version 2, `doctor` advised opening their peer ports.

**Cause.** A replica's status does not name its version.

**Fix.** When some replica does not serve, `doctor` asks each a query that only version 3 knows, and reports `replica_not_upgraded` if they differ.

**Cost.** Five more connections in such a check.

**What failed on the way.** Nothing.

**Test.** The doctor's table of findings.

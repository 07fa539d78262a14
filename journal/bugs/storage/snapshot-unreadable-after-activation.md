# The venue's snapshots could not be loaded for a while after an activation

**Found by** the simulator, in 5 of the first 40 seeds with an upgrade. A replica that restarted took its snapshot for damaged, and so
was every peer's. If three restarted, the venue stopped for good.

**Cause.** A snapshot is the last sixteen cuts, and loading required that they list no row past a table's end. Tables had never
shrunk, but the conversion to version 4 builds new ones without the vacant rows.

**Fix.** Loading passes over an older cut's rows that are past the newest length. The state's hash still covers every row that is kept.

**Tests.** `a_chain_loads_though_a_table_was_replaced_with_a_shorter_one`, and `ledgers_are_upgraded_and_activated_amid_faults`.
